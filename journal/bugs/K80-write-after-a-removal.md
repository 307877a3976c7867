# K80: a write can wait 5 s after a server has been retired

**Found by.** A checkpoint on separate machines right after `ldfs server remove`, once ([record](../promise-check.md)). No call failed.

**Cause.** That run's is unknown. The simulator shows one way to the same delay: a client with old routes sends to a drained server that has lost power.
That server has no group, so no failover follows, and the client waits its full 5 s for the answer of a former primary.

**Rejected.** Leaving a former primary as soon as it is silent. After a handover, silence usually means a long queue, and the resends could fail overlapping writes with `ESTALE`.

**Fixed in 0.6.0** for the simulated case: a client now waits less than a second for a former primary that has lost power.

**Test.** `RetiredServerTest.WriteDoesNotWaitForADrainedServerThatHasLostPower`.
