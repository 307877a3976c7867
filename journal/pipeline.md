# Batches and flow control

**Problem.** With deep lists, release 0.2.0 queued seconds of work in the servers and their networks. Each record
was its own message, another job's 4 KiB write waited 2 to 3.6 s, and a list through a mount had only 32 pieces
in flight, because the window counted stripes and not bytes.

## Design

| Question | Options | Choice |
|---|---|---|
| What is a batch on the wire? | A message of many pieces; frames that share a socket write | Frames. Each piece keeps its id, fence and reply, so no ordering rule and no decoder changes. |
| Who ends a grant? | The client reports its replies; the server follows the frames | The server. A report costs packets, and adds a slow client's delay twice. For reads, the confirmation's round trip shows the queue. |
| One scheduler for a disk, or one for each loop? | | One, under a mutex. Windows that each follow their own latency have no defined shares. |
| Which pieces wait? | All; those of calls with more than two | The latter. A synchronous rank has one record in flight anyway, and a grant would add a round trip to it. |
| When does a replication link send? | On a timer; when the last batch is acknowledged | The latter, up to 20 ms or 256 KiB. The batch grows with the load, and a lone write sends at once. |

[grant-window.md](grant-window.md) has the rule for the window's size, and the first rule's failure.

## Experiments

12 servers and 12 clients on separate virtual machines, 144 ranks on mounts, lists of 178 records, balancer off.
Mid-run MiB/s. Equal runs differ by 10% and more, so only large differences count.

| Variant | Records | Lists of 1 MiB | Packets for each record |
|---|--:|--:|--:|
| Window of 50 ms | 1,455; 1,553; 1,465 | 1,394 | 6.0 |
| At least 8 MiB | 1,516 | 1,500 | 5.9 |
| At least 64 MiB, which is no limit | 1,531 | 1,719 | 5.9 |
| 100 ms | 1,526; 1,420 | | 5.8 |
| 100 ms, links on a timer of 30 ms | 1,276; 1,273 | | 5.2 |
| 200 ms, links on a timer of 80 ms | 1,286; 1,172 | | 5.0 |
| CUBIC instead of BBR | 1,476 | 1,509 | 6.1 |
| One loop iteration every 2 ms | 1,364 | 1,482 | 5.7 |

- I expected fewer packets to raise the rate. Timers reached 5 packets and were slower. The tunnel's cost follows
  the bytes more than the packets.
- A piece needs 20 to 50 ms from its arrival to its reply without any removable queue, so 50 ms cost 5% with records
  and 19% with large pieces. The window is 100 ms, or 96 MiB, which is 40 ms of a server at 2.5 GB/s.
- One read for several frames removes window updates, which were 9% of a server's profile on loopback. Its gain was
  not timed by itself. Neither were the short batches without a grant, nor the longer stall threshold of bulk pieces.

## Against 0.2.0

Commit 90d727a, the same machines, default settings, three alternating runs of 5 to 12 s; median and range. The
checkpoints of 750 ranks were read back without a wrong byte.

| Measure | 0.2.0 | 90d727a |
|---|--:|--:|
| 750 ranks on mounts, MiB/s | 1,568 (1,457-1,798) | 1,770 (1,703-1,790) |
| Mid-run, against 1 MiB writes (target 0.95) | 0.74 | 0.81 |
| Packets for each record (5) | 6.9 (6.4-7.2) | 5.1 (5.1-5.2) |
| Longest call against the median (1.5) | 2.0 (1.7-2.5) | 2.0 (1.7-2.5) |
| Another job's longest 4 KiB write, s (0.2) | 2.4 (2.2-3.6) | 1.3 (1.0-2.0) |
| Restore by 560 ranks, MiB/s | 2,999 (2,369-3,271) | 2,591 (2,258-3,152) |
| 144 ranks on mounts, MiB/s | 1,489 (1,265-1,682) | 1,634 (1,551-1,738) |
| 144 ranks through the C API, MiB/s | 1,283 (1,273-1,575) | 1,349 (1,224-1,549) |
| 1 MiB writes, MiB/s | 1,836 (1,660-1,859) | 1,653 (1,535-1,675) |

The gain is small, and the restore and the 1 MiB writes may have lost. The servers spend 280 µs on a record and 150
on as many bytes of 1 MiB writes; a profile shows wakeups (16%), small disk writes (16%) and sends (13%).

## 1,000 machines

Commit 39701aa, one run, 4,000 ranks on 659 mounts, one server killed. The smaller rows are one run each of
earlier commits, with the same ranks for each client and clients for each server.

| Servers | Mid-run MiB/s for each | Packets for each record: server; client | Host CPU for each record on a server; in ldfs, µs | Epoch changes for each server and second |
|--:|--:|--:|--:|--:|
| 32 | 116 | 6.6; 2.3 | 947; 270 | 0.57 |
| 100 | 97 | 8.4; 3.7 | 1,205; 332 | 0.65 |
| 331 | 48 | 11.8; 5.8 | 2,321; 526 | 0.46 |

2 TB in 90 s needs 64 MiB/s for each server. I extrapolated 75 to 80 from the first two rows, and was wrong.
1.94 TB took 143 s, where the job's limit of 130 s on new calls ended it. That limit was my mistake: it also left
only 1.54 TB to restore.

- **The first 8 s** moved almost nothing, presumably in opens and 218,000 handshakes.
- **Batches vanish.** A mount's six lists hold three records for each server, so nearly every record is a message
  with its own reply and two acknowledgements. That explains 4 packets at a client. The other 1.8 are presumably
  grants, keepalives, route polls and the fence queries that follow each move; they were not counted by type.
- **The control did not converge** with every server saturated. 79% of the groups ended on substitutes, and the rate
  fell from 16,500 to 6,000 MiB/s after 100 s, when copying began and the leader changed every 4 s.
- **The restart** served nothing for over a minute. The restore then ran at 32,000 MiB/s beside 429 GB of copying.

## Not tried

[replication-window.md](replication-window.md) has the later attempts at fewer peers and larger batches.

- Activating a new primary from the route alone, which saves a fence query for each client and move.
- Choosing a read's replica when its grant comes, and not when it enters the window.

## A connection that waits for memory

5 of 100,018 simulator seeds at 92c144d gave `ESTALE` without a failure (21077, 59588, 66940, 71133 and 94684). All
had the direct route and 32 KiB of request memory. A connection that waited for memory got a keepalive every 200 ms,
which is also the silence after which its client looks for another connection. The interval is now 100 ms, and those
seeds pass. By reading, a series of shorter waits without any reply can still look like silence.

## The final code

32 servers and 32 clients with 4 cores each, commit 92c144d, one run each.

| Run | MiB/s | Longest call | Epoch changes |
|---|--:|--:|--:|
| 2,000 synchronous writers, 20 s | 3,126 | 1.3 s | 35 |
| The same with one network at half of its load | 3,174 | 1.5 s | 20 |
| 384 ranks in lists, 70 GB, one server killed | 3,840 | 2.2 s | 93 |

On one idle machine with 2 servers on tmpfs, four alternating runs gave 256 synchronous writers 3,738 MiB/s
(3,653-3,822) with 9fa12e4 and 3,871 (3,362-3,914) with 0.2.0. One writer's median latency was 0.309 and 0.301 ms. So the
loss of 10% in [list-figures.md](list-figures.md) did not repeat; no change aimed at it.

At 9fa12e4, 1 of 100,016 simulator seeds failed: 57073, again with `ESTALE` after a replaced connection that waited for
memory. It is not fixed. 21 fault trials with over 1,000 faults found no violation. Three of them had to be started
again: I had put the driver in the background, and the kernel sent `SIGHUP` to their paused processes when its shell ended.
