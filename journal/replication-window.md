# A window for each group, and grants for sparse clients

All runs had 12 servers with 2 cores, on separate virtual machines, and are single runs of 10 to 16 s. The servers' CPUs were
saturated throughout (69% busy and 21% taken by their hosts), so the CPU time for each record is the steadier figure.

## Another job's write waited a second

**Problem.** Grants bound a server's own clients to 100 ms, yet another job's 4 KiB write took 1.3 s. A log of the slow ones showed
that the time lay between their ordering and their commit. Each of 11 primaries could put its whole window on its link to one slow backup.

**Choice.** A group's uncommitted bulk bytes are at most what it committed in the last 60 ms, plus 256 KiB. This needs no rate
estimate and no message, and it grows like a slow start. Credit from the backup would be exact, but needs a scheduler across its shards.
The pieces wait before they are ordered, because nothing can pass a record in the log.

| 750 ranks, lists of 178 | MiB/s | Longest 4 KiB write: own client; through a busy mount | Evictions |
|---|--:|--:|--:|
| Release 0.2.0 | 959 | 2,498; 3,489 ms | 4 |
| Grants alone | 930 | 962; 645 ms | 1 |
| With the window | 1,034 | 232; 287 ms | 0 |
| Window of 40 ms, grants of 60 ms | 729, with a slow client | 135; 338 ms | 0 |
| Grants alone, payloads direct to the backups | 864 | 784; 916 ms | 1 |

The shorter windows cost 17% more CPU time for each record. The direct route saves a server's sends, and I expected a third of its
network's cost to go. It saved nothing: the tunnel's cost is in receiving.

The simulator's test of this first had a guessed limit of 500 ms, and measured 510 to 610 (1,540 to 1,720 without the window). A write to
the slow server as primary passes its queue twice, which I had forgotten. The limit is 800 ms.

## Large synchronous writes had no flow control

A call of one or two pieces needed no grant, so 750 writers of 1 MiB queued 750 MiB. Each written piece of 256 KiB is now a bulk piece.

| 750 writers of 1 MiB | MiB/s | Longest call | Evictions; epoch changes | CPU for 47,008 bytes |
|---|--:|--:|--:|--:|
| Release 0.2.0 | 1,046 | 6.5 s | 2; 144 | 654 µs |
| Before | 898 | 9.0 s | 3; 281 | 738 µs |
| As bulk pieces, with the window | 1,096 | 3.4 s | 0; 46 | 587 µs |

## Sparse clients

On 1,000 machines a mount had 3 records for each server, and a server handled 11.8 packets for each record. Two rules explain why its
batches stayed near one record:

- A client's first piece needed no grant. With 659 clients that is 0.6 s of work outside the window, in the server's network.
- A grant covered only the pieces that had been announced, mostly one. Those that came during the wait needed another turn.

324 mounts on 12 machines, each with 6 ranks and lists of 7, have the same records for each mount and server, and the same depth for each
core. They reproduce the packets, but not the CPU time of the large run (2,321 µs), so part of that must be the tunnel's cost for
hundreds of peers.

| Cumulative | MiB/s | Packets: server; client | Server's CPU, µs | Longest call |
|---|--:|--:|--:|--:|
| *A mount's ranks are far apart in the file* | | | | |
| Release 0.2.0 | 719 | 11.4; 7.3 | 1,003 | 5.5 s |
| The replication window | 795 | 9.5; 5.6 | 897 | 2.4 s |
| A grant covers 16 later pieces | 890 | 8.6; 5.0 | 811 | 2.1 s |
| Every piece needs a grant after a reply of over 200 ms | 799 | 8.9; 5.1 | 887 | 2.3 s |
| The same after 50 ms (kept) | 892 | 8.6; 5.1 | 802 | 1.7 s |
| *They are neighbours, as under a scheduler* | | | | |
| The replication window | 875 | 8.1; 4.4 | 806 | 2.4 s |
| A grant covers 16 later pieces | 910 | 7.6; 4.0 | 786 | 2.7 s |
| Grants after 50 ms (kept; two runs) | 937; 938 | 7.1; 3.5 | 765; 767 | 1.6; 2.1 s |
| - Always grants, and replies that wait for 50 ms | 962 | 6.9; 3.5 | 744 | 2.2 s |
| - A mount keeps its ranks in lockstep | 958 | 6.4; 3.0 | 743 | 2.2 s |
| - The same, and each list waits for 20 ms | 945 | 6.3; 3.0 | 742 | 2.8 s |

Neighbouring ranks in lockstep write to the same stripes, so each mount has few peers at a time. I expected that to double the batches. It
gained 2%, since ranks that share grants already stay together, and it would serialize ranks that write blocks.
[experiments/lockstep-ranks.patch](experiments/lockstep-ranks.patch) has it, and the job with many mounts on each host.

A second hop that gathers payloads was not built: the direct route shows that each further receive costs a third of a server's time.

A piece whose group moved went to the end of the new primary's queue, which doubled its call's time. The queue is now ordered by deadline.
That was not timed by itself.

## The mid-run rate was wrong for long calls

The benchmark spreads a call's bytes over its duration. A list that waits 5 s in a queue and is then sent at once thus counts too early,
and the middle of a run of two lists looks slow: 996 MiB/s where the servers counted 1,235. The cluster job now also reports their count.

## The result against 0.2.0

Commit 0c7e642, 12 servers and 12 clients with 2 cores, three alternating runs. [The table of that release](release-figures.md#release-030-on-smaller-clusters) has the whole-run rates.
These rates are the servers' own count in mid-run.

| Measure | 0.2.0 | 0c7e642 | Target |
|---|--:|--:|--:|
| 1 MiB writes on mounts, MiB/s | 1,191 (1,113-1,246) | 1,286 (1,267-1,298) | |
| 750 ranks in lists, against those | 0.98 (0.96-0.99) | 0.94 (0.92-0.99) | 0.95 |
| 144 ranks | 0.89 (0.81-0.90) | 0.92 (0.88-0.96) | 0.95 |
| 750 ranks through the C API | | 0.79 (0.75-0.80) | 0.95 |
| Packets for each record: mounts; C API | 5.2 | 4.3; 6.7 | 5 |
| Longest call against the median: 750 ranks; 144 | 2.0; 2.3 | 1.6; 2.3 | 1.5 |
| Evictions in a checkpoint | 0 to 4 | 0 | 0 |
| A killed server, against the share of the others | | 1.04 (0.94-1.06) | 0.97 |

750 ranks in lists take as long as with 0.2.0, although a record costs 5% less. The balancer made 123 to 182 epoch changes in each of these healthy runs, where
the earlier control made 30 to 64 on other machines; whether they cost the gain was not tested. Of a server's 640 µs for a record, 475 are the tunnel's.
CUBIC on all hosts, with the mount's zero-copy send, gave the right bytes and no gain (one run with a killed server: 943 MiB/s).

Connecting to all servers when a mount starts was not built. It would shorten only the first checkpoint of a mount's life.

**Not tried.** An allowance without a grant that an idle server sets, which would recover the 10% that small MPI-IO jobs lose
([mount-handovers.md](mount-handovers.md)).

## One machine

Commit 616ad1b, three alternating runs on tmpfs.

| Measure | 0.2.0 | 616ad1b | Target |
|---|--:|--:|--:|
| 32 servers that each pause for 200 ms every 10 s, against healthy | 0.92 (0.92-0.95) | 0.94 (0.94-0.94) | 0.9 |
| 64 servers, one rank for each client: client CPU for a written record, µs | 62 (61-65) | 67 (67-69) | 41 |
| 8 synchronous writers on 2 servers, MiB/s | 619 (554-644) | 644 (641-646) | |
| 32 such writers | 1,894 (1,888-1,895) | 1,719 (1,635-1,733) | No loss |

The last row is a loss of 9%, probably from [loops that share threads](server-wakeups.md); it was not isolated. The pause suite had never ended, because
it waited for the space of stored write ids, which remain for an hour.
