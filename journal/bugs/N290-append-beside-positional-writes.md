# N290: an append beside two positional writes is not linearizable

**Found by.** An independent test of the fixes of the write path. 0.3.0 behaves the same.

**Symptom.** An append was delayed after its size query. Another client wrote far past the end, and then just past the old end. The record landed after the second write,
in the middle of the file. No byte was lost.

**Cause.** The primary moves a record to the end of its group's data. It cannot tell whether another append or a positional write has set that end.

**Failed attempt.** Refusing each append whose size has changed gives the correct order. But then only one concurrent append succeeds for each commit:
with 200 appenders and a timeout of 3 s, 107 of 1,681 calls timed out, and none without the change. It was undone.
Refusing only after a positional write needs the kind of call in the stored records, because a refusal must also hold after a failover.

**Test.** `AppendRaceTest.KnownFailureDelayedAppendFollowsOnlyTheLaterOfTwoWrites`.

**In 0.5.0.** [File transactions](../file-transactions.md) fixed that case, and its test now requires the correct order. A second case remains, which 1 of about 20,000 swarm seeds found
(7016146 on commit a33b1a5). An append that fits into the last stripe goes to that stripe's primary alone. While it is delayed, another client writes past the end in another group, and a read finds
zeros at the former end. The record then lands in that hole. In the seed, the append had already timed out. No byte is lost.

**Fix of the second case.** Only a read can observe the hole, and it must repeat its request after a size query before it returns zeros. That request now tells the primary,
which refuses the appends of earlier size queries. They join a transaction. The primary keeps one version in memory for each group, so a new epoch refuses them too.
An append pays only with a second size query after a transaction. `AppendRaceTest.DelayedRecordFillsNoHole*` and `ReadOfAHoleWaitsForAnOrderedRecord` test it.

Rejected by reasoning: confirming the size after the record is staged costs every small append a second round. Treating each read past the end as such a request would send
the appends beside `tail -f` through transactions. Making positional writes announce themselves puts a cost on the checkpoint.
