# N893: a write that fills the cluster times out instead of getting `ENOSPC` (open)

- **Found by:** a run of 10,000 truncates on four real servers of 64 MiB, while 8 threads filled the cluster. The host was short of CPU.
- **Symptom:** In about a third of the runs, a write waits for its whole timeout, and then gets `ENOSPC` or `ETIMEDOUT`. Status shows one or two blocked backfills, and a call that waits for a group. No node had failed. A build from before the fix of [N873](N873-nearly-full-cluster-stays-degraded.md) shows it too.
- **Probable cause,** from the code: A server that holds a copy whose backfill is not deferred expects that space back (`has_expiring_copy`). So it lets writes wait and does not report that it is full, even if that backfill is blocked.
- **To try:** Tell the holder that the backfill is out of space, or let the leader defer it while the group has its copies.
- **Test:** `FillingWriteTest.KnownFailureWriteWaitsForABlockedBackfill` fills four servers of 4 MiB repeatedly, and about one round in five shows it. It needs no sparse file, fault or shortage of CPU.
  On real processes it needed about 500 sparse files and 50 MiB of other data first; with 100 sparse files, 9 of 9 runs passed.
