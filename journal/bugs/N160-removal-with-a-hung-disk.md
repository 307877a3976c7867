# N160: removals timed out with one hung disk of two

- **Found by:** an independent check of the managers' fixes.
- **Symptom:** `rm` took effect, but failed at its timeout.
- **Cause:** Since [N8](N8-undone-rename.md) a removal waits for the servers that run. The leader tried the hung one again for each flush, and each attempt outlasted that flush.
- **Fix:** While a removal waits, a server whose append has timed out is left out for 5 s.
- **Rejected or failed:** Leaving out only the servers that are `stalled` would not help, because an idle disk is not evicted.
- **Cost:** A removal can still wait 5 s for one attempt.
- **Test:** `ManagerHistoryTest.RemovalWorksWithOneHungDiskOfTwo`.
