# K24 to K26, K31: congestion counts as a failure (open)

**Found by.** Randomized simulator runs with congestion (K24), and reading the code. The simulator reproduces all four.

**Symptom and cause.** A write that a younger call has overtaken normally succeeds within 500 ms of its first transmission. A late piece
gets `ESTALE` instead, and these events make a piece late although nothing has failed:

| Id | Event | Test |
|---|---|---|
| K24 | The leader and the peers do not hear from the primary for 125 ms, so its groups fail over. | `ShortDelayTest.KnownFailureShortSilence*` |
| K25 | Another write on the connection times out, which resets the connection. | `ShortDelayTest.KnownFailureTimeout*` |
| K26 | A server that is short of read memory closes a stalled connection after 1 s, because it has not yet read a write from it. | `ShortDelayTest.KnownFailureShortage*` |

The other two tests of `ShortDelayTest` leave these events out, and the write succeeds.

K31 was the price of resend reservations. On a broken link, an overtaken piece got none, so its client kept the dead connection for 10 s, with all other requests
to that server. Since [N16](N16-delayed-resend.md) such a piece fails after 0.5 s anyway, so it now gives up the connection then (`BrokenLinkTest`).
That also narrows K26 to clients whose new connections are delayed too. The second part of K31 was a delay of
5 s from a server that fails just after it has handed over its last primary. It is now under a second (`StaleRouteTest.PowerLossAfterTheLastHandover*`).

**Not fixed.** No threshold separates congestion from a failure. [delayed-connections.md](../delayed-connections.md) has the options that were tried.
In all three cases a retry has met a younger acknowledged write, so P3 requires the error; see [K29](K29-estale-from-a-handover.md).
The result is an error or a delay, and the younger write's bytes stay.
