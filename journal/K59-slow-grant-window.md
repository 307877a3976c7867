# K59: the grant window adapts slowly to a slower server (open)

**Found by.** An independent review of changed test limits; see [K58](K58-changed-test-limits.md).

**Symptom.** Between 2 and 4 s after a server has slowed down fourfold, its queue of granted writes reaches 335 ms. The window is meant to hold 100 ms.
`GrantWindowTest.WindowFollowsTheServersSpeed` allows 400 ms, about what a window that never adapts gives.

**Cause.** Not established. [grant-window.md](grant-window.md) has the window's rules.

**Not fixed.** No fix was attempted. It costs only latency.

**Test.** `GrantWindowTest.KnownFailureQueueStaysLongAfterTheServerSlowsDown`, with a limit of 200 ms.
