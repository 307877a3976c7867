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
- **Second fix:** If the primary has restarted on its disk, a backup that has not restarted gives the proof: no record that it has not
  made durable was committed. The retry ends the epoch at its last durable record.
- **What remains:** If the full member is the primary and restarts before that retry, or if all members restart, reads of
  the tail wait for space. A restarted member without the records looks exactly like one whose disk was rolled back after
  they were acknowledged, so they cannot be discarded. Serving them from one disk is unsafe as in [K39](K39-last-copy-without-notice.md).
- **Cost:** Such a retry makes clients resend the discarded writes.
- **Tests:** `ClusterSpaceTest.RecordsThatThePrimaryCannotStoreBlockNoRead`, and `RecordsThatTheBackupCannotStoreBlockNoRead`;
  `RecordsThatOutliveTheirPrimaryBlockNoRead`, `EpochRulesTest.OnlyAProcessOfTheEpochProvesThatRecordsAreUncommitted`;
  `KnownFailureRecordsThatOutliveTheirFullPrimaryBlockReads` shows what remains.
