# N882: a write gets `ESTALE` from a truncate that started before it (open)

**Found by.** An independent test of truncates on real processes: 22 of 1,184 writes, and 0 of 256 without the restart. No data is lost.

**Symptom.** A client's packets are dropped for about 1 s, and all servers restart meanwhile. One thread truncates the file, and another starts a write 0.2 or 0.7 s later, before the truncate has returned. The truncate succeeds, and the write fails.

**Probable cause,** by reading. `record_call_starts()` needs a lower bound on the truncate's start. If the request has none on the coordinator's clock, it takes the arrival minus the call's age, which leaves out the request's delay. The tombstone then looks younger than the write.

**Evidence against that cause.** A restart without a reboot keeps the server's clock id. After a reboot, a simulated client read the new clock before it resent its truncate, so that request had the bound.

**Status.** No fix was attempted. If the cause holds, the confirmation could carry the bound, since the proposal gives the client a reading of that clock.

**Test.** None, because no attempt showed the bug reliably.

| Attempt, on commit 6ba084f6 | Failed writes |
|---|--:|
| Real processes, distance 0.2 s, 55 s | 0 of 256 |
| The same on busy cores, 3 minutes; the first failure came after 90 s | 13 of 720 |
| Simulator, with the same partition and restarts | 0 of 1,920 |
| Simulator, with a held request or resend of the truncate, after a restart or a reboot | None |
| Simulator, on a later commit: 12 servers, and a resend that is held for 1 s on its way to a new primary | None on 3 seeds. The client had read that server's clock before the resend. |
