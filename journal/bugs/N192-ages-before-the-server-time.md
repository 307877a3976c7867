# N192: a record from just before a call looked younger than the call

**Found by.** Repeated runs of the case of [N182](N182-failover-after-truncate.md), after its fix.

**Symptom.** In about one run in ten, a rank got `ESTALE` before any fault. Its delayed piece had met the `O_TRUNC` that preceded the barrier.

**Cause.** The primary measured the ages, retained the payload, and then read its clock again for the reply. The client subtracted the ages from that later time.
The tombstone seemed to follow the call's start by 0.7 ms. The simulator's clock stands still during an event, so it never showed this.

**Fix.** The reply has the time of the measurement.

**Test.** `DelayedPieceTest.SlowServerReportsTheSameTimeForARecord`, with a clock that advances at each reading.
