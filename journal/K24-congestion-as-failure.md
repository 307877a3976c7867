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

K31 is the price of resend reservations. On a broken link, an overtaken piece gets none, so its client keeps the dead connection for 10 s.
Its other requests to that server wait as long. `BrokenLinkTest.KnownFailure*` shows it. No test shows the second part of K31, a delay of
5 s from a server that fails just after it has handed over its last primary.

**Not fixed.** No threshold separates congestion from a failure. [delayed-connections.md](delayed-connections.md) has the options that were tried.
The result is an error or a delay, and the younger write's bytes stay.
