# N925, N928: paused servers accepted an expired credential

**Found by.** An independent test of the second fix of N269, which caused it.

**Symptom.** All servers were paused for 15 s, and the manager was killed meanwhile. A credential then worked until 14 s after its expiry.

**Cause.** The manager's last time had waited in each server's socket, and the server took it for the present.

**Failed attempt (N928).** A server moved its time back only as far as its own wall clock had gone back too. Another independent test showed the price: a server with a fast clock that had registered with a manager on the same host refused every correction, and ended valid credentials in 5 of 20 starts.

**Fix.** The request also has the manager's estimate of that server's wall clock, from the previous reply. The server ignores the cluster's time if its clock differs from that estimate by over 1 s, since the request or that reply was then delayed.

**Cost.** 8 bytes in each request. While a round trip to the managers takes over 1 s, a server takes no new time, and advances the last one with its monotonic clock.

**Tests.** `CredentialClockTest.DelayedTimeProlongsNoCredential` and `MajorityCorrectsTheTimeOfAServerWithAFastClock`.
