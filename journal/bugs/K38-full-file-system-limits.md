# K38: On a file system that another program has filled, truncates fail and many deletions wait (open)

- **Found by:** reading the code. The simulator reproduces both.
- **Symptom:** Without a server that can take over, a truncate gets `ENOSPC`. Past 2,044 intervals of deleted inodes, no deletion frees space until there is some.
- **Cause:** A tombstone needs a block of the log, whose reserve is counted but not allocated. A deletion needs a durable
  record first, and `recovery.reserve` has a fixed size.
- **Not fixed:** Each of these calls takes space and may free none, so any allocated reserve only moves the limit.
- **Failed attempt:** The log could use the spare segments and the internal reserve. The truncate then succeeded, but a deletion
  freed no space, as in [N64](N64-full-file-system.md) (`FullFileSystemTest.CompactionReclaimsDeletedFile`). Giving them only to tombstones was not tried.
- **Tests:** `ClusterSpaceTest.KnownFailureTruncateFailsOnFullFileSystems`, `DeletionReserveTest.KnownFailure*`
