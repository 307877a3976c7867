# N236: a failed truncate brought back a replaced overhang

**Found by.** An independent reading of the write path; reproduced in the simulator.

**Symptom.** An appender died before it removed its overhang, and another client overwrote the copy. A truncate then died after it had cut only that group.
The next append copied the older bytes again.

**Cause.** A copy fills any hole, and cannot tell the truncate's tombstone from a barrier.

**Fix.** Every truncate first moves and removes an overhang, also one that it is about to cut. If that fails on a full cluster, the truncate still runs ([N23](N23-partial-append.md)).

**Cost.** A size query for each truncate to at most one stripe, including `O_TRUNC`.

**Test.** `AppendRaceTest.DeadTruncateBringsBackNoReplacedOverhang`.
