# N923: thousands of truncates time out beside a saturating checkpoint (open)

**Found by.** An independent test of the system's limits.

**Symptom.** On five servers with links of 60 Mbit/s, 2,000 ranks open their own files with `O_TRUNC` while another job writes a checkpoint. In three runs, 493 to 1,560 opens timed out after 60 s. Without the other job, the opens took 25 s. The cores were overloaded in all failing runs.

**Cause.** A file past its first stripe has 64 groups, and a shard admits 256 prepares, so it truncates four files in each round trip. The other job's queues lengthen that round trip, and a call's timeout runs while it waits for its admission.

**Status.** Open, and not attempted. The limit is the fix of [N401](../transactions-under-load.md), so it cannot simply be raised. It could follow the measured delay, or the timeout could start again while the shard finishes other transactions.

**Test.** `TransactionLoadTest.KnownFailureThousandsOfTruncatesTimeOutOnDelayedLinks`.
