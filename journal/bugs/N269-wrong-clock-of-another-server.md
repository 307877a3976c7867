# N269: one server's wrong clock failed requests for other servers

**Found by.** An independent reading of the client; reproduced in the simulator.

**Symptom.** One server's wall clock was past the expiry of a valid credential. A write that waited for the failover of another server got `EIO`.

**Cause.** A rejection by any server failed each request that waited for a primary.

**Fix.** It does so only if it comes from the request's primary, or if every server has rejected the credential or failed. A first attempt required only that no connection was established; an independent check showed that this ignored servers that the client had not asked yet.

**What remains.** Each node judges the expiry by its own clock, as docs/access-control.md says. So requests to that node still fail. One manager's `EKEYEXPIRED` sends the client to the next (`ManagerClockTest.*`). A revocation keeps `EKEYREJECTED` and stays final, because the other managers learn of it up to 1 s later. `CredentialLimitTest.KnownFailureWrongClockOfThePrimaryFailsAWrite` shows it.
The leader's time in heartbeats was considered, and not built. By itself it would let one wrong clock end or prolong credentials on every server, so it needs the median of the managers' clocks.

**Cost.** If a credential is revoked while a server is paused, the requests for that server wait for its failover or their timeout. An independent check measured 10 s for the first read of 2 to 4 of 16 clients; 0.3.0 failed it at once.

**Test.** `StaleRouteTest.WrongClockOfAnotherServerFailsNoWriteThatWaitsForAFailover` and `StaleRouteTest.WrongClockOfAnotherServerEndsNoWaitOfAnUnconnectedClient`.
