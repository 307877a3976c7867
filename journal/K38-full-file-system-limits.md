# K38: On a file system that another program has filled, truncates fail and many deletions wait (open)

- **Found by:** reading the code. The simulator reproduces both.
- **Symptom:** Without a server that can take over, a truncate gets `ENOSPC`. Past 2,044 intervals of deleted inodes, no deletion frees space until there is some.
- **Cause:** A tombstone needs a block of the log, whose reserve is counted but not allocated. A deletion needs a durable
  record first, and `recovery.reserve` has a fixed size.
- **Not fixed:** Each of these calls takes space and may free none, so any allocated reserve only moves the limit. Giving
  them the spare segments would bring back the deadlock of [N64](N64-full-file-system.md). A larger reserve was not built.
- **Tests:** `ClusterSpaceTest.KnownFailureTruncateFailsOnFullFileSystems`, `DeletionReserveTest.KnownFailure*`
