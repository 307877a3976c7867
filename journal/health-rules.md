# Health rules for saturated links

**Problem.** After the [first health model](health-model.md), 6 of 21 real fault runs still took over 1.25 times their ideal, healthy checkpoints
excluded links, and 3 of 6,000 simulated checkpoints on saturated links had a write that timed out. [The manual](../docs/internals/failover.md#health) has the resulting rules.

## Why live servers were declared down

The wrong guess was that the manager's timeout was the cause. Counting the bytes by message type showed a collapse instead:

| Source | Evidence | Change |
|---|---|---|
| A stalled client sent two new probes of 9 KiB every 0.8 s | 600 KB/s of probes and 50 KB/s of writes, on links of 512 KiB/s. Queues grew to 20 s. | A probe that has connected is kept for 4.8 s. |
| A primary reconnected after 2 s of silence, and sent all records again | With a queue of 8 s, writes timed out in 3 of 12 seeds. | Each timeout doubles the next. |
| A heartbeat failed after 5 s in any queue | The group's other member was then down too. | 4 times the recent queueing delay |

## Telling loss from a queue

Traces of real runs without any control were replayed against candidate rules. On 16 saturated servers, healthy links stalled for up to 1.4 s.

| Rule | Result |
|---|---|
| Links to three hosts stall for twice the usual stall | Up to 10 of 16 healthy servers qualified. |
| The same with 3 times the usual stall | One healthy server in four traces; 8% loss was found after 2.5 s, and 20% after 1.6 to 2 s. |
| TCP's retransmission counters | Not built. By calculation, a saturated drop-tail queue with 28 flows itself drops about 5% of the large packets. |
| `TCP_RTO_MIN_US` of 20 ms, without control | 1.32 became 1.23 at 8% loss, and 6.7 became 3.8 at 20%; single runs on busy hosts. It needs Linux 6.15, and was not kept. |
| Keepalives that overtake each other on 8 connections (kept) | No queue reorders them. It replaced the rule of three hosts. |

That probe evicted a healthy server twice: when a host short of CPU finished the handshakes at different times, and when a full queue probably dropped all eight SYNs of one burst.
So a connection must be overtaken by two round trips, and they open 10 ms apart.

A client's first version raced a tunnel against every repeated stall. Its probes collapsed the saturated scenarios again, so a series of small requests now comes first.

## Other changes, each with its own effect

| Change | Effect |
|---|---|
| The balancer leaves a failing server alone | It had relieved it first, and those handovers took 1.3 to 1.6 s on real links. `StatusNamesAServerWithASlowInput` failed on 7 of 20 seeds, and then on none of 30. |
| Eviction below a seventh of the peers' work | Undone. A server at an eighth was evicted from a checkpoint that needed its space. |
| Silence of a loaded server or of a rack counts after 4 rounds | Evicted after 0.6 s instead of down after 1.1 s. It replaced two timers. |
| A handover seals only a working primary | A group stops for one pass through a queue instead of two. The saturated rolling restart failed on 3 of 30 seeds, and then on none of 60; its longest write is still 2.8 s. |
| Links are compared with a sustained rate, not the peak | Bursts of acknowledgements had raised the peak to 1.9 times the rate. Six healthy checkpoints had 45 link exclusions, and the next nine had no epoch change. |
| A client's test that does not connect allows one tunnel | Stalls had raised its estimate of the round trip before a test could finish. `LossyClientLinkTest` failed on 2 of 160 seeds, and then on none. |
| Any loss of roles counts as a relief for 2 s | An equal server had been evicted while it emptied its queue of former groups. |
| A link's own latency does not excuse it | A link at 35% of its speed: 2.33 times the ideal, then 1.15 (simulated). |

## Figures

Checkpoint time over its ideal, on 16 servers in network namespaces with links of 200 Mbit/s. Old and new ran alternately on an otherwise idle machine with 32 cores,
up to six clusters at once. The severities were new. The new commit also has the smaller grant window of the fair shares, so the gain is not that of these rules alone.

| Fault | Before (8f80a4a) | After (354f19f) |
|---|---|---|
| None | 1.40, 1.11, 1.08; 2 to 13 epoch changes | 1.07, 1.06, 1.07; none |
| A server's link at 4.5% | 1.49, 1.39, 1.45 | 1.10, 1.31, 1.12 |
| At 16.5% | 1.35, 1.14, 1.18 | 1.14, 1.17, 1.16 |
| At 42.5% | 1.45, 1.13, 1.35 | 1.12, 1.10, 1.13 |
| A disk at 8% | 1.23, 1.29, 1.20 | 1.05, 1.07, 1.04 |

No call failed. The scenarios that drop packets with nftables did not run there. They ran once each on a machine with a load of 30 to 90, where the servers waited 5 to 10 s for a core,
and three healthy checkpoints took 1.02 to 1.17:

| Fault | Ratio | Detected after |
|---|--:|--:|
| A server; a rack loses power | 1.16; 1.12 | 0.6 s |
| A server's link loses 4%; 14%; 42% | 1.19; 1.36; 1.28 | 5.1; 1.5; 0.9 s |
| A link between two servers loses 22% | 1.47 | |
| All clients' links to one server lose 25% | 1.77 | |

Commit 0d1ebd4 ran on the same machine at a load of about 30, where the servers waited at most 3 s for a core. No call failed, and each server fault caused 32 epoch changes.

| Fault | Ratio |
|---|---|
| None | 1.02, 1.03, 1.02; no epoch change |
| A server loses power | 1.05, 1.04, 1.04 |
| A rack loses power | 1.06, 1.06, 1.05 |
| A server's link loses 3, 9, 13, 24, 31, 55% (one run each) | 1.01, 1.03, 1.04, 1.04, 1.06, 1.05 |
| A server's link at 2.5%; 9.5% | 1.04; 1.07 |
| A link between two servers loses 35% | 1.05 |
| All clients' links to one server lose 18% | 1.29 |

The simulator's `degradation` took 1.07 to 1.11 at 7 to 50% loss or 2 to 20% speed of a server, up to 1.16 for one link, and 1.18 to 1.22 for the links between two racks.

## Later figures on a busy host

Checkpoint time over its ideal with the rules for clients' links, in three runs of new severities. Other work kept the host's load at 140 to 250, and the runs with a high ratio mostly had a slow restore too.
So these neither confirm nor refute the target of 1.25 for an idle host. No call failed.

| Fault | Four clusters at once | Three |
|---|---|---|
| None | | 1.07, 1.08, 1.12; 0, 0 and 14 epoch changes |
| A server loses power | 1.08, 1.11, 1.10 | 1.09, 1.06, 1.04 |
| A rack | 1.09, 1.16, 1.16 | 1.12, 1.14, 1.08 |
| The leading manager | 1.08, 1.13, 1.04 | |
| A server's link loses 2% | 1.07, 1.30, 1.21 | 1.39, 1.22, 1.07 |
| 17% | 1.06, 1.30, 1.24 | 1.49, 1.14, 1.07 |
| 63% | 1.46, 1.30, 1.55 | 1.39, 1.09, 1.07 |
| A server's link at 1.5% | 1.35, 1.15, 1.27 | |
| At 21% | 1.30, 1.22, 1.40 | 1.13, 1.10, 1.10 |
| At 48% | 1.25, 1.19, 1.19 | |
| A link between two servers loses 38% | 1.18, 1.39, 1.09 | |

## A tail behind a broken link

Between two lossy racks, 2 of 12 simulated checkpoints stopped for 7 s. The balancer had relieved a primary in the round in which its backup's link was excluded. With neither member trusted, both were sealed,
and the backup tried three times to fetch the primary's longer tail over that link. The next primary is now sealed alone in that case.

## Evictions under a new leader

A new leader returned a lossy server's roles at once. Storing evictions in etcd would add a format, and a note to the evicted server may not reach it. Every manager already sees the maps and the boot ids, so a new leader
evicts each process that it has seen as a member, and that is now in no group. A manager that has restarted since, or a server that kept one group, still starts without that.

## What remains

- Lossy links to clients have [their own entry](client-packet-loss.md). The target of 1.25 is missed on hosts that are short of CPU. A link at 4.5% missed it once in three runs; the balancer often still moves roles before such an eviction.
- A server that is evicted after its last handover causes no failover, so the writes in its queue wait there for up to 5 s.
- Hosts that were short of CPU, at a load of 115, caused evictions of healthy servers. The slow-server rule has since learned from such episodes, and still evicted one at a load of 60.
