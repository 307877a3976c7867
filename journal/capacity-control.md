# Control by capacity

**Problem.** The balancer of 0.2.0 ([slow-servers.md](slow-servers.md)) compared latencies. A latency is the integral of
excess load and says nothing about how much a server can carry, so on 336 servers the slow ones lost and regained their
roles every 16 s: 19,154 epoch changes in one checkpoint. Its stall thresholds were shared, so one wrong suspicion
slowed every later failover. With handovers a move no longer fails writes, which removed the need for pinned primaries.

[control-on-noisy-hosts.md](control-on-noisy-hosts.md) continues this entry, and removes several of its rules.

## Design

A server with a queue works at its capacity, so its rate then is the estimate. A false "saturated" is harmless if the
server is really busy, which a false "high latency" was not. The difficulty is the rest: in a closed loop only the
bottleneck has a queue, and of all others only a lower bound is known. The balancer therefore assumes headroom for them,
by the ratio of the delays, and only a saturated server sheds roles on that assumption. Roles are only pushed, never
pulled, so a cluster without an overloaded server is still.

A link's latency is attributed by the lower quartile over a server's links: its own queue delays all of them, and a
partner's only one. Forwarding is assumed to cost half as much as receiving. The model converges for a real cost of 0, 0.5 and 1.

Three tools gave the figures below. The *model* (`tests/unit/control/queueing_model.cpp`) runs 336 servers for 30 s in a few
seconds. The *simulator* (`ldfs_simulate balancing`) needs a minute or more for each second of that size. *Real* runs had 12 to
100 virtual servers. Each tool found faults that the one before it could not.

## What failed

| Version | Symptom | Cause and change |
|---|---|---|
| Any round without records ends a streak | A disk at a quarter was never relieved (simulator) | It acknowledges in bursts 500 ms apart. Such rounds now count towards the next sample. |
| Rates from acknowledgements only | 35.6 and 41.5 MiB/s for servers that do 63 and 69 | Acknowledgements lag behind a growing queue. Bytes from clients count on arrival, refused ones too: after a move, a former primary once spent its whole network on them, and its estimate fell from 134 to 17. |
| A backlog belongs to the slowest backup unless the primary's own delay is half of its links' latency | Real: estimates of 40 MiB/s for servers of 230, and 61% of the groups substituted | With flow control a saturated server's link delay is only 10 to 30 ms. The backlog is now its own, unless one much slower backup holds a quarter of its window. |
| An estimate falls by 30% in each round while the queue lasts | Writes stopped for 2 s (simulator) | The first small step made the slow server a backup, which needs three passes through its queue. One large step removes it at once. |
| Measuring goes on after a small step | Real: 319, 302, 294, 282, 245 MiB/s in 2 s, with a step each time | The rate follows the roles while the old backlog drains. Each step now needs new evidence, and a draining backlog is none. |
| 50% headroom for every server that was never saturated | Each server in turn was cut by a third | The headroom shrinks with the fraction of such servers. |
| Headroom from the lower quartile | Real, one network capped at half by dropping packets: 6 s to converge | Most of its links were fast, and a few waited for retransmission timeouts. The mean latency is used. Not run again on real machines when this was written. |
| Roles return when a link's exclusion ends | Groups stayed sealed for 2 s, repeatedly | The cause of the stall was the backup's queue, through which it then had to copy the tail. The spare now stays. |
| The next checkpoint waits for saturation | 0.39 of the ideal in its second second | A remembered capacity below the present rate's share suffices: 0.94. |
| Memory without a way to forget | A recovered server was relieved in every later checkpoint (model) | Its catch-up between checkpoints counts as a measurement. |

Hosts that stall for 20 to 200 ms in 3% of all rounds made the model churn as the real machines did. Epoch changes for each
server in 8 s, with deep lists, as the mean of three intervals; the rate was 0.94 to 0.96 of the ideal throughout:

| Change (cumulative; those with a dash were only tried) | 336 servers | 112 servers |
|---|--:|--:|
| None | 10.8 | |
| A sharp fall needs more rounds; shrinking headroom | 4.8 | 5.1 |
| A backlog alone must last 0.8 s | | 3.9 |
| - 1.3 s instead | | 2.9 |
| - an estimate falls by at most 3% in a round | | 3.7 |
| - no fast expiry of a single fall | | 3.6 |
| Shedding starts at 15% above the share and ends at 5% | | 2.8 |

The hysteresis cost synchronous writers 0.87 against 0.94 after 30 s of drift, so a clear bottleneck starts at 10%.
The model has no slowdown of seconds, which is what the fast expiry is for, so it stayed without a measured gain.

## 331 saturated, noisy servers

The first run at full size missed. All servers were near saturation, and the balancer moved 150 roles a second for 100 s, mostly off
servers above the mean rate. With 79% of the groups substituted, the rate collapsed from 16,500 to 6,000 MiB/s; the space limit
is the likely trigger. The leader then saw up to nine servers as silent in one round, lost its leadership repeatedly, and evicted 442.
The restore had 429 more evictions and copied 429 GB, probably in the merges that the evictions of sole complete members forced.

The wrong guess was that a false "saturated" is harmless. The streaks that pass the test are a noisy server's unlucky ones, while
the others are credited with their best moments. So every server looks slow in turn. With stalls in 20% of all rounds the model does
the same. Its figures for 112 servers, with epoch changes for each server in 8 s:

| Change (cumulative) | Epoch changes | Records on substitutes | Rate |
|---|--:|--:|--:|
| None | 21 | 79% | 0.70 |
| Shares from the rate that the cluster has shown; a fast server keeps its groups; a budget that a 1.4-fold overload may exceed | 19 | 76% | 0.68 |
| A queue must last 4 times as long as those that end by themselves | 2.0 | 28% | 0.63 |
| Only a 2-fold overload may exceed the budget | 1.8 | 28% | 0.63 |
| No balancing | 0 | 0 | 0.55 |

The model charges a move only 90 ms of one group, and no space or messages, so it overstates what the churn gained.
The budget costs synchronous writers on quiet, drifting servers 0.86 against 0.92 after 30 s. More than four silent servers now suspend
all suspicions for a second, and a silence alone starts no merge of over 16 MiB. None of this has run on real machines.

## Silence

A server at a tenth of the speed has seconds of data in its network within the half second that detection takes. Its heartbeats
waited behind map updates, so it was evicted and even counted as down. Scaling the timeout by its latency fails, because after the
moves it has too few links to measure. An answer to any server, or to a keepalive on a second connection, now ends a silence. That
also made the 20 ms heartbeats unnecessary: one missed round without such a sign is enough.

Many stalled links used to evict a server. A long queue looks the same, and excluding the links does what the balancer would do
anyway. So only a server's own report of a stalled disk evicts it. The two events have separate counters.

The cap on simultaneous suspicions was 8 in 0.2.0. It was first widened to a quarter of the servers, on the guess that signs of life
protect against a slow manager, and because nine missing links would have blocked every link exclusion. The guess was wrong: an
overloaded leader reads those signs late too, and evicted dozens at once. For silence the cap is now 4, and it holds for a second,
since the late answers arrive gradually; a larger real failure waits 1 to 2 s, until its servers are down. For links it stays a quarter,
because the servers report those themselves and an exclusion moves only one group.

A server at a tenth of the speed gets 10 to 25 link exclusions in the first second of a checkpoint. `ldfs_simulate balancing` counts
them as 0.2.0 counted evictions, and so still fails.

## Space

A substitute fills faster than its share. Limits on the borrowed bytes alone cannot be exact, since the size of the checkpoint is
unknown, and a strict one would disable balancing on half-full disks.

| Rule | 82% of the capacity, beside a slow disk |
|---|---|
| Roles return at a quarter of the free space, and copying starts at half | `ENOSPC` at 81%: the catch-up got a fifth of the slow disk |
| That, and a full server is bypassed without copying above 80% | Worse than 0.2.0: below 80% the nearly full spares copied whole groups, and filled in turn |
| That, and a server that waits to delete a copy makes writes wait instead of being full | Passes |

The bypass is what lets unequal servers fill beyond 80%; their scenario had failed on 7 of 24 seeds. A write still fails if the
catch-up of one group takes longer than its timeout.

## The leader

1,024 disks took a whole core. 40% of it computed the space weights, in quadratic time. With that, a fast test for settled groups
and one map delta for all servers, it is 0.41, mostly system calls for heartbeats. Restarting those disks showed a retry storm:
each registration is answered with the whole map, and none finished within its 2 s. The timeout now doubles.

## Size

The aim was half of the mechanisms and constants. It was missed: each real fault above added a rule.

| | 0.2.0 | Now |
|---|--:|--:|
| Mechanisms | About 15 | 10 |
| Named constants and options of the meter, balancer and detector | 35 | 29 |
| Their lines | 984 | 1,351 |
| Ranks of the member selection | 12 | 12 |

The ten are silence, stalled links and disks, the cluster-wide cap, the capacity estimate, shedding, its budget, keeping a spare, the busy
period, the space limit and the takeover by a new leader.
