# N103: each change rewrote the copy of the namespace

- **Found by:** an independent test of the operator's tools.
- **Symptom:** With one of two file systems full and 300,000 entries, one removal took up to 36 s.
- **Cause:** Each flush found a holder missing, and wrote a new copy, which the full server refused again.
- **Fix:** A full server is tried again only after ten times the duration of the last rewrite, and at least 1 s.
- **Rejected or failed:** A small probe passes where the copy does not fit.
- **Cost:** A rename can wait that long after the space has been freed.
- **Test:** `ManagerHistoryTest.FullServerDoesNotMakeEachChangeRewriteTheCopy`.
