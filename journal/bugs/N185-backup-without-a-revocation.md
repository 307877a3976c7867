# N185: a backup undid a revocation

- **Found by:** an independent test of the operator's tools.
- **Symptom:** After a power cut within 15 s of a revocation, managers on an earlier snapshot accepted the revoked credential.
- **Cause:** The revocation raised no server's position until the periodic update of the copy.
- **Fix:** It flushes the copy before the reply, like a change of a server's mode.
- **Rejected or failed:** None.
- **Cost:** One flush.
- **Test:** `ManagerHistoryTest.BackupThatLacksARevocationIsRefused`.
