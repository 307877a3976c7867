# K59: the grant window adapts slowly to a slower server (open)

**Found by.** An independent review of changed test limits; see [K58](K58-changed-test-limits.md).

**Symptom.** Between 2 and 4 s after a server has slowed down fourfold, its queue of granted writes reaches 335 ms. The window is meant to hold 100 ms.
`GrantWindowTest.WindowFollowsTheServersSpeed` allows 400 ms, about what a window that never adapts gives.

**Cause.** The window shrinks to its minimum of 4 MiB, which is 131 ms of the slower server. There `update_base_latency` takes that queue for the disk's own latency,
and the window's time becomes twice that: 264 ms in the test. [grant-window.md](../grant-window.md) has the window's rules.

**Not fixed.** At the minimum, a slow queue and a fast disk with a long latency give the same measurements, and the latter needs the wider window (`SlowDiskStaysBusy`).
Telling them apart needs a probe of the rate with both widths, which was not built. It costs only latency.

**In 0.5.0.** The minimum is 512 KiB ([fair shares](../fair-shares.md)), so this server's queue is 114 ms, and `GrantWindowTest.QueueIsShortAfterTheServerSlowsDown` requires under 200 ms.
The cause remains below 5 MB/s, which `GrantWindowTest.KnownFailureQueueIsLong*` shows at 3.9 MB/s. By the same reasoning it remains below 40 MB/s with requests of 512 KiB.
