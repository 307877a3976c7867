# N205: a client's link that loses 25 to 50% of its packets is bypassed late

**Found by.** An independent test of the core under network faults. Release 0.3.0 fails too.

**Symptom.** With 40% loss between a client and one server, 1 to 3 of 16 ranks of a checkpoint or restore of 96 MiB got `ETIMEDOUT` after 60 s. With 100% loss it took 4 s.
[The client's loss detector](../client-packet-loss.md) ended that, but `test_packet_loss_delays_no_call_for_seconds` still failed now and then, with a call that exceeded its timeout of 3 s.

**Cause.** Any received byte ends the probes that a silence starts, and the next silence must be four times as long. That keeps clients from resending into a congested server's queue, which looks the same.
So after one answer, only the loss detector could bypass the link soon. It counted the connections that another one overtakes with two round trips. At 50% loss, none is that fast.
A second rule covered a test with under two connections after 400 ms. Traces of real clients showed tests between the two rules: two or three connections, none overtaken, and no result after 1.5 s.

The leader's probe for a lossy server had the same gap. In 1 of 48 runs of the variant `all`, it evicted the server only after 2.9 s.

**Fix.** Each race gets connections that can overtake the others, and are not counted.

- A client adds a tunnel. It passes the same queues of both hosts, but not the lossy path. That replaces the rule for tests that fail to connect. The same tunnel then becomes the connection.
- No tunnel avoids a server's own link. So the leader opens a further connection every 10 ms while under half have connected.

The longest call in each `ldfs bench` run of 8 new clients, at 50% loss, on 5 cores of a busy host:

| | Runs | Median | 99% | Longest | Over 2 s |
|---|--:|--:|--:|--:|--:|
| Before | 120 | 0.80 s | 2.74 s | 3.54 s | 8 |
| The race has a tunnel (at the same time) | 120 | 0.66 s | 0.99 s | 1.05 s | 0 |
| The same on 2 cores, with 5 clusters and 14 busy loops | 62 | 1.43 s | 2.36 s | 2.37 s | 5 |
| That tunnel also becomes the connection (at the same time, on 2 other cores) | 67 | 1.27 s | 2.35 s | 2.63 s | 6 |

The gain of the last step is within the noise. It was made for a trace under heavier load, in which the second tunnel twice took longer than the 1 s for which a result counts.
The leader's change was not measured by itself on real links, because silence evicts the server first in most runs. With it, the longest call of 150 runs of `all` took 1.5 s.

**Cost.** One tunnel for each test of a client. Up to 52 further connections of the leader for each probed server that is slow to accept them.

**What remains.** A bypass takes about 0.7 s and, by a rough count, a dozen round trips between processes. With the second tunnel, 1 of 100 runs of the variant `clients` failed while the hosts were so short of CPU that the median write took 109 ms.
Where the median call took 0.2 to 0.5 s, 6 of 14 runs of that version had a call of over 3 s. The last version was not run at that load.

**Failed attempts.** These preceded the loss detector. Each ran the original case in both directions.

| Attempt | Result |
|---|---|
| If a connection that began as a direct probe stalls, a tunnel is probed first. | 3 of 4 runs timed out. |
| That tunnel also stays for 10 s. | 2 of 4 runs timed out. |

**Tests.** `DegradedServerTest.NoneOfManyClientsWaitsForSecondsOnALossyLink` had a longest write of 1.5 to 3.4 s on five seeds, and then of 0.7 to 0.9 s. `DegradedServerTest.LeaderFindsLossThatStopsAllConnectionsOfAProbe` fails without the leader's change.
`test_packet_loss_delays_no_call_for_seconds` has lost its mark. Both variants passed 100 of 100 runs, with 10 tests at a time on 5 cores, beside 5 busy loops and simulator runs.
