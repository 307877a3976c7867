# K54: slow readers hold up all others

**Found by.** Reading the code. The simulator reproduces it.

**Symptom.** Beside 32 clients with links of 16 KiB/s, a fast client read 1 MiB in 51 s.

**Cause.** Replies count as read memory until they have left. Slow clients held all of it, and made enough progress not to
be closed. The fast client got one turn in each round.

**Fix.** A session whose replies take over 1 s to leave is slow, until some leave within 250 ms. Slow sessions get at most
half of the memory together.

**Failed or rejected.** With one threshold, a slow session that held little counted as fast again, took a whole share, and
starved the other slow ones. Closing slow connections was not tried: if the server's own link is the limit, all are slow.

Slow clients that start at the same time still fill the memory once. Request frames that stall still keep their bytes
outside the request budget; no failure from that is known.

**Cost.** A server whose clients are all slow uses half of its read memory.

**Test.** `SlowReaderTest.SlowReadersLeaveMemoryToAFastOne`.
