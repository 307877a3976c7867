# N924: concurrent long appends time out on saturated links (open)

**Found by.** An independent test of the system's limits.

**Symptom.** Beside a checkpoint on links of 60 Mbit/s, 32 ranks that append 1 MB, or 128 that append 300 KB, had timeouts in 3 of 6 runs. The same bytes by `pwrite` took at most 10 s, and appends of 47 KB passed.

**Cause.** Not confirmed. By reading, one late record discards all later ones of its transaction, which are then sent again, while one timeout covers all of a call's attempts.

**Failed attempt.** A transaction took 2 MiB instead of 8 after one missed confirmation, and 512 KiB after two. In the simulator, 16 clients append 1 MiB each to four servers:

| Servers' input | Positional writes, one seed | Appends, one seed | With smaller batches, four seeds |
|---|---|---|---|
| 700 KiB/s | 2 time out | 16 time out | 16 time out |
| 900 KiB/s | 13 s | 16 time out | 16 time out |
| 1,200 KiB/s | 37 s | 14 time out | 10 to 14 time out |
| 1,600 KiB/s | 8 s | 49 s | 54 s, or up to 11 time out |
| 2,500 KiB/s | 5 s | 15 s | 20 to 22 s |

So the size of a batch is not the cause. The writes are also far slower than their links allow in two rows, which was not examined.

**Test.** `SlowLinkAppendTest.KnownFailureConcurrentLongAppendsTimeOut`.
