# K29: a slow handover fails overlapping writes (open)

**Found by.** Reading the code, and `HandoverTest` after the fix of N16.

**Symptom.** On saturated networks, a drain, an added server or a `SIGTERM` gives overlapping writers `ESTALE`. The load of the test had none in
20 s without a handover, and 9 to 26 within three drains (seeds 1 to 4).

**Cause.** The handover adds to the queues' delay, so a piece takes over 500 ms, and a younger call overtakes it. A `SIGTERM` also counts
as a failover if the handover takes over 3 s, or if the server has a group's only complete copy; no test shows that part.

**No fix is possible** while P3 and P6 hold. Let A write bytes 0 to 9, and wait in a queue. B starts later, writes bytes 0 to 4, and returns. A read finds
B's bytes beside the old ones. No server has heard of A, so none could have held B back. Then A is retried:

| Result | Broken promise |
|---|---|
| All of A is applied | P3: a retry brings back older data. This is N16, and what 0.3.0 did. |
| Only bytes 5 to 9 are applied | P6: A would precede B, but the read has found B without A. |
| Nothing is applied, and A succeeds | P1 |

So A must fail. Only if B covers all of A could A succeed without effect. That needs a proof that B was ordered during A's call, and
one from the clocks would lose an acknowledged write when a clock stands still.

A also succeeds if its bytes [equal](N213-equal-bytes.md) B's.

**Attempts to shorten the delay.** The table has the mean count of `ESTALE` in 100 seeds of the saturated `HandoverTest`, and in brackets the seeds over its limit.

| Change | Added servers | Rolling restart |
|---|---|---|
| None | 1.9 (7) | 3.7 (1) |
| Query the new primary's fences while the attempt still waits at the former one (kept) | 1.3 (2) | 4.7 (1) |
| Resend without that query | 0.8 (2) | 9.6 (6) |

Making a write wait behind older waiting ones, and giving a delayed piece's ticket a longer priority, changed next to nothing in 50 seeds.

**Test.** `SaturatedHandoverTest.KnownFailureHandoversFailOverlappingWrites`. A single handover often fails no write, so it drains one server
after another until the first `ESTALE`, at most 20 times. It requires that `ESTALE`, which each of 60 seeds had.
