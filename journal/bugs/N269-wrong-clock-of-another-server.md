# N269: one server's wrong clock failed requests

**Found by.** An independent reading of the client; reproduced in the simulator.

**Symptom.** One server's wall clock was past the expiry of a valid credential. Requests for that server got `EIO`, and so did a write that waited for the failover of another server.

**Cause.** Each server judged the expiry by its own clock, and a rejection by any server failed each request that waited for a primary.

**First fix.** A rejection does so only if it comes from the request's primary, or if every server has rejected the credential or failed. A first attempt required only that no connection was established; an independent check showed that this ignored servers that the client had not asked yet.
One manager's `EKEYEXPIRED` sends the client to the next (`ManagerClockTest.*`). A revocation keeps `EKEYREJECTED` and stays final, because the other managers learn of it up to 1 s later.

**Second fix.** The exchange of revocations, once a second, brings each server's wall time to the managers, and their median back. A server advances that time with its monotonic clock, so it needs no running manager.
Each server process counts once. Of two middle values the earlier counts, so with two clocks neither can end a credential alone. A server rejects no credential as expired until it has registered, and serves nothing until then.

**Rejected.** The leader's own time, or the median of the managers alone: with one manager, one wrong clock would end or prolong the credentials on every server.

**What remains.** A manager still uses its own clock, so a sole manager whose clock is past the expiry fails opens.

**Cost.** A field in `SyncRevocationsRequest` and its reply. A step of all clocks reaches the servers up to 2 s later. It caused [N925](N925-delayed-time-prolongs-a-credential.md).
If a credential is revoked while a server is paused, the requests for that server wait for its failover or their timeout. An independent check measured 10 s for the first read of 2 to 4 of 16 clients; 0.3.0 failed it at once.

**Tests.** `CredentialClockTest.*`, and `StaleRouteTest.WrongClockOfAnotherServer*` for the first fix. `ManagerClockTest.KnownFailureWrongClockOfTheSoleManagerFailsAnOpen` shows what remains.
