# N572, N576: a credential ended during an open

- **Found by:** an independent test of access control.
- **Symptom:** An open with `O_CREAT` gave `EACCES` although it had created its file (N572). A client's first open waited for its whole timeout (N576).
- **Cause:** [N266](N266-eacces-after-applied-change.md) converted the refusal only within one request, but an open has up to three. The poller of the cluster map dropped every error.
- **Fix:** After a create, the open's later steps give `EIO` instead of `EACCES`. A call that waits for its first map gets the managers' refusal of the credential.
- **Cost:** None.
- **Test:** `RevokedCreateTest.GivesEioBeforeTheTimeout`.
