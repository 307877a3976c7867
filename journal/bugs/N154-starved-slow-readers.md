# N154: some slow readers starved beside a fast one

**Found by.** An independent test of the fixes of the write path. It is a regression of [K54](K54-slow-readers.md).

**Symptom.** 24 clients shared a link of 400 Mbit/s, each with 24 reads of 2 MiB in flight. One more client read 4 KiB every
5 ms over a fast link. 2 or 3 of the 24 got almost nothing, and their reads failed with `ETIMEDOUT` after 60 s.

**Cause.** `ReadMemory::grant_in_turns` skipped a slow session while the slow ones held half of the memory, and that session
lost its turn. Each grant to the fast session moved the only cursor behind it, so the same slow sessions got all freed memory.

**Fix.** Slow sessions have a cursor of their own, which stays at the first one that their limit stops. Each turn of a slow
session goes to the session at that cursor, so a smaller read cannot overtake it either.

With the fix, no read of that case failed, and the longest took 33 s. Three clients still got 78 MiB in each 15 s, and the
others 22; the cause of that difference was not examined.

**Failed attempt.** The first test used links of 8 KiB/s. The server then closed the connections as stalled, and each new session
counted as fast, so the shares were unequal with the fix too.

**Cost.** One more pass over the sessions each time that waiting reads are served.

**Test.** `SlowReaderTest.SlowReadersTakeTurnsBesideAnActiveFastOne`. Without the fix, 12 of its 16 slow readers get no reply in 60 s.
