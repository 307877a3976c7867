# N236: a failed truncate brings back a replaced overhang (open)

**Found by.** An independent reading of the write path; reproduced in the simulator.

**Symptom.** An appender died before it removed its overhang, and another client overwrote the copy. A truncate then died after it had cut only that group.
The next append copied the older bytes again.

**Cause.** A copy fills any hole, and cannot tell the truncate's tombstone from a barrier.

**Failed attempt.** Every truncate first moved and removed the overhang. That passed the test, but an independent test on real servers showed that a truncate which was delayed
by 0.5 s took its own move for a younger write. It then got `ESTALE`, and left the file half erased. On a full cluster that happened every time. Exempting its own records would not cover
those of other appenders that retry meanwhile, and starting the truncate after the move would let it cut younger writes (N16). It was undone.

**Test.** `AppendRaceTest.KnownFailureDeadTruncateBringsBackAReplacedOverhang`.
