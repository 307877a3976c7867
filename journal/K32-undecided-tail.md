# K32: A record that fit on too few servers blocked reads

- **Found by:** the simulator
- **Symptom:** Another program filled one member's file system during writes, with no spare. The group became read-only,
  and reads that touched the undecided records timed out until files were deleted: at once if the backup served them,
  and otherwise after the primary's restart.
- **Cause:** Each writable epoch tried to copy the longest tail to all members.
- **Fix:** When a change retries a member that has failed, and the process that ordered the tail answers the seal, the
  epoch ends at the commit index. That process has acknowledged nothing above it. A member then syncs only the records
  up to the end index. A full member whose log is blocked seals the groups with pending records,
  which starts that change.
- **Failed attempt:** Discarding only after a read-only epoch. A full primary then fails the probe for a new member.
- **What remains:** If the primary restarts before that retry, nobody can prove that the tail was not acknowledged, and
  reads of it wait as before.
- **Cost:** Such a retry makes clients resend the discarded writes.
- **Tests:** `ClusterSpaceTest.RecordsThatThePrimaryCannotStoreBlockNoRead`, and `RecordsThatTheBackupCannotStoreBlockNoRead`;
  `KnownFailureRecordsThatOutliveTheirPrimaryBlockReads` shows what remains.
