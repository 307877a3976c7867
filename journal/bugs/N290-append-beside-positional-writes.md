# N290: an append beside two positional writes is not linearizable (open)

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
zeros at the former end. The record then lands in that hole. In the seed, the append had already timed out. No byte is lost. The primary cannot know of the other group's write, so a fix must confirm
the size after the record is staged, as a transaction does. That would cost every small append a second round of messages. It was not tried.
