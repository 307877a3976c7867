# N236: a failed truncate brings back a replaced overhang

**Found by.** An independent reading of the write path; reproduced in the simulator.

**Symptom.** An appender died before it removed its overhang, and another client overwrote the copy. A truncate then died after it had cut only that group.
The next append copied the older bytes again.

**Cause.** A copy fills any hole, and cannot tell the truncate's tombstone from a barrier.

**Failed attempt.** Every truncate first moved and removed the overhang. That passed the test, but an independent test on real servers showed that a truncate which was delayed
by 0.5 s took its own move for a younger write. It then got `ESTALE`, and left the file half erased. On a full cluster that happened every time. Exempting its own records would not cover
those of other appenders that retry meanwhile, and starting the truncate after the move would let it cut younger writes (N16). It was undone.

A second attempt wrote no record: each truncate queried the size, and cut the overhang's group before all others. But then every piece of each `O_TRUNC` waits for the slowest primary,
and is delayed with it. With one server paused for 0.8 s, 1 of 48 opens got `ESTALE`, and none without the change (before the fix of [N276](N276-truncates-of-many-ranks.md)).
It would also miss an append that follows the query. It was not kept.

**Fixed in 0.5.0** by [file transactions](../file-transactions.md), which leave no overhang. The test of the overhang went with it.
