# N198: one lost attempt gave an occasional appender `ESTALE`

**Found by.** An independent review of the core, by reading. The simulator reproduces it.

**Symptom.** A client had not written to a group for longer than write ids last. Its next append lost an attempt in a failover, and failed.

**Cause.** The append had the client's cached fence, which a size query does not refresh. Ids above that fence had expired, so the primary could not rule out the append's own.

**Fix.** An appender asks for the fences along with its size query, at most once in 5 s.

**Test.** `ExpiredEntryTest.ResendOfAnIdleAppenderSucceeds`.
