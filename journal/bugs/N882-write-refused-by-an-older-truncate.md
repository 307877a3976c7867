# N882: a write gets `ESTALE` from a truncate that started before it (open)

**Found by.** An independent test of truncates on real processes: 22 of 1,184 writes, and 0 of 256 without the restart. No data is lost.

**Symptom.** A client's packets are dropped for about 1 s, and all servers restart meanwhile. One thread truncates the file, and another starts a write 0.2 or 0.7 s later, before the truncate has returned. The truncate succeeds, and the write fails.

**Probable cause,** by reading. `record_call_starts()` needs a lower bound on the truncate's start. If the request has none on the coordinator's clock, it takes the arrival minus the call's age, which leaves out the request's delay. The tombstone then looks younger than the write.

**Status.** Not attempted, and it has no test yet. The confirmation could carry the bound, since the proposal gives the client a reading of that clock.
