# N253: a truncate that a backup could not store changed the epoch until its timeout

- **Found by:** a run of 20,000 new simulator seeds. It has not been shown on the real programs.
- **Symptom:** Seeds 703312 and 707340 reported "placement oscillates". Another program had filled a backup's file system, and there was no spare.
  In a scenario, one truncate caused over 700 epoch changes of one group, and timed out.
- **Cause:** A tombstone needs no credit, so the primary ordered it. The backup sealed the epoch, the change discarded the tail ([K32](K32-undecided-tail.md)), and the primary ordered it again.
- **Fix:** A backup's grant says whether its log's reserve is exhausted. A truncate then waits for credit like a write, and fails with `ENOSPC`, as it does if the primary's reserve is exhausted.
- **Cost:** One more field in each acknowledgement. If a spare exists but no manager replaces the backup within 0.5 s, such a truncate can fail like a write, instead of waiting.
- **Tests:** `ClusterSpaceTest.TruncateThatTheBackupCannotStore*`, and `TruncateSucceedsIfASpareReplacesAFullBackup`, which also passed before.
- **Second cause:** Seed 9216569. The tombstones that end a transaction skipped that check, so a backup that filled up after the prepare caused ten epoch changes a second. A grant now also says whether
  even those fit. `ClusterSpaceTest.TransactionThatTheBackupCannotEnd*` tests it.
