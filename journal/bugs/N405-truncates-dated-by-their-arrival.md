# N405, N425: a truncate and a write are ordered by their arrival

**Found by.** An independent test of paused servers.

**Symptom.** A truncate got `ESTALE` from a write that had started 0.5 s before it (N405). A resent write got `ESTALE` from a truncate that had started 0.1 s before it (N425).

**Cause.** A truncate was compared with the time at which the data was ordered. A tombstone had the time of its group's prepare. After a pause, both follow the start of the other call.

**Fix.** `WriteAges::merge_file_into` reports the starts of the calls behind the file's newest records. `TransactionOutcome::join_delay` is now the signed distance from the prepares to a lower bound on the
truncate's start. An older truncate can thus be ordered after a younger one, so a tombstone keeps the time of the one that it hides, if that is later.

**Tests.** `DelayedPieceTest.PausedTruncateCutsAnOlderWriteThatIsOrderedAfterItsStart` and `OlderTruncateThatIsPreparedLaterFailsNoLateWrite`.

**Limit.** A group that learns the outcome from the stored state of a new coordinator still dates the tombstone by its prepare.
