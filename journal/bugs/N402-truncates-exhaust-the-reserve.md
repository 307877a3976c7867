# N402, N484: Truncates on a full cluster make intact files unreadable

- **Found by:** independent tests of transactions and of the documented limits
- **Symptom:** On a full cluster of 64 MiB disks, 294 truncates of sparse files succeeded. Then truncates failed, prepared files stayed unreadable, and the truncate of the file with all the data failed too.
- **Cause:** Each transaction left three tombstones of 64 bytes in every copy of every group below the stripe bound. They came from the reserve, of which only 32 KiB was kept for finishes. The index grows by two segments at a time, so that margin vanished in one step.
- **Fix:**
  - Transactions that free no space stop above the log's reserve. That is left to finishes, to the namespace journal, and to truncates that cut more than their records take.
  - Once a server is short of space, a truncate to 0 bytes prepares only the groups that have a record of the file. The others commit a marker, of which each group keeps one. [The design](../../docs/internals/transactions.md#full-servers) explains why that is atomic.
  - A reader that fills a hole treats every group that was empty in its size query as it treated those above the bound.
- **Test:** `FullClusterTransactionTest.*`
- **Cost:** Such a truncate takes two more round trips. A write that is older than another file's truncate can get a needless `ESTALE` if the group fails over or orders 4,096 markers before the write arrives. Truncates that free nothing still get `ENOSPC` in the end: each takes about 500 bytes on each copy of its groups with data, out of 1/64 of the capacity and at most 32 MiB for each shard.
- **What failed:** See [the journal of the design](../transactions-under-load.md#what-failed).
