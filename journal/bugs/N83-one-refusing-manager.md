# N83: one manager's refusal failed all clients

- **Found by:** an independent test of the operator's tools, and `test_isolated_trial[current_minority]` under load.
- **Symptom:** If the first listed manager had missed a key rotation, every client got `EACCES`. For a moment after a partition, a superseded manager gave `EIO` while health was `ok`.
- **Cause:** A refused handshake and `EIO` were final, on the assumption that all managers have one key, release and history.
- **Fix:** The client tries the other managers. It fails early only if none serves and a majority refuses.
- **Rejected or failed:** Failing after one round with any refusal would turn an election among the others into `EACCES`, and fail the calls on locked files.
- **Cost:** With a wrong credential and most managers down, the error comes at the timeout, as `ETIMEDOUT` with the refusal in its text.
- **Test:** `ManagerRefusalTest.IsFinalOnlyIfNoManagerServesAndMostRefuse`.
