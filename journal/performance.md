# Checkpoint throughput and one server's ingest rate

All timings are from an idle 32-core AMD EPYC virtual machine with one virtio disk (ext4), which also ran
the clients. Variants ran alternately, three times each; tables give the median and the range. The
comparisons of variants were short: 1.5 GiB checkpoints from 256 writers to 4 servers, 150,000 records of
470 bytes, and 4 or 8 GiB from 4,000 writers to one server on tmpfs ("ingest", including connection setup).

## Roofline

| Limit | Value |
|---|---|
| Disk, fio, 9 ways of writing new files, one run each | 2,007 to 2,511 MiB/s, so 1,000 to 1,250 MiB/s of checkpoint |
| Time for one 47,008-byte record at 2.1 GB/s | 22 µs of the event loop |
| The baseline's event loop | 59 µs a record, so 0.75 GB/s |
| Setting up 4,000 new clients | 1.0 to 1.2 s, of which 0.75 s on the loop |
| One writer | 0.37 ms on tmpfs, in six thread wakeups, plus 0.2 to 0.3 ms for the durable write |

In a profile of the loop, taken on a loaded machine, sending the small replies took about half, receiving
16% and the copy into the batch 9%. I had expected the bytes to dominate. But a loopback send runs the
receiver's TCP stack and wakes its thread; on the idle machine the unlock after such wakeups alone was 17%,
and CRC32C 3%.

## Changes

Each row adds one change to the row above it.

| Change | Checkpoint, MiB/s | Server CPU, s/GiB | 470 bytes, k/s | Ingest of 4 GiB, MiB/s |
|---|--:|--:|--:|--:|
| None | 787 (655-826) | 3.3 (3.0-3.5) | 71 (70-72) | 636 (607-663) |
| Disk workers assemble batches, in huge pages | 1,045 (983-1,090) | 3.1 (3.0-3.2) | 67 (62-71) | 763 (635-774) |
| One pending wakeup, most recent worker first | 1,006 (970-1,050) | 3.1 (2.9-3.3) | 72 (68-73) | 763 (626-763) |
| Socket threads | 981 (943-1,073) | 3.8 (3.7-3.9) | 75 (69-79) | 1,168 (1,142-1,230) |
| jemalloc with huge pages | 990 (970-1,113) | 3.4 (3.1-3.4) | 77 (74-80) | 1,232 (1,134-1,265) |

jemalloc also raised the restore from 1,513 (1,473-1,705) to 2,010 (1,860-2,151) MiB/s. It costs memory:
one server's peak under 4,000 writers was 254 MiB against 221 MiB, in single runs. The wakeup order gained
nothing measurable by itself. It stays because socket threads submit a job for each system call, but they
were not timed without it.

A second series, on another machine of the same kind. The last three rows each differ from the second.

| Change | Checkpoint, MiB/s | Server CPU, s/GiB | 470 bytes, k/s | Ingest of 8 GiB, MiB/s |
|---|--:|--:|--:|--:|
| All of the above | 1,047 (1,006-1,100) | 3.2 (3.2-3.6) | 83 (77-84) | 1,435 (994-1,503) |
| Socket threads only while saturated | 1,002 (999-1,023) | 3.1 (2.9-3.1) | 76 (69-77) | 1,592 (1,580-1,628) |
| Without 1 KiB of slack in receive buffers (kept) | 1,016 (1,001-1,029) | 3.0 (2.9-3.0) | 75 (73-75) | |
| One partial batch in flight, not two (kept) | 1,017 (1,012-1,025) | 2.85 (2.85-2.85) | 78 (73-82) | |
| Reno instead of the machine's BBR (dropped) | 1,026 (1,022-1,038) | 2.9 (2.9-3.0) | 74 (73-74) | |

The second row included the slack, which avoided the copy of a record that follows a small frame and
gained nothing. One partial batch cut the CPU time of small records by 11% and did not slow 8 writers
(236 against 225 MiB/s). A disk with several queues may prefer two.

## Socket threads

The [sharded server](sharded-server.md) has since replaced them.

A loop for each group of connections would have put connection state on several threads. Instead only the
system call moves. The loop allocates the destination, offers the `recv` to a worker, and collects the
result later in the same iteration; if no worker has started, it makes the call itself. So flow control,
the check for a closed peer (P5) and all protocol logic stay on the loop. The simulator's streams decline
the offer, so only tests on real sockets cover this path. Below 8 cores there are no such threads.

The first rule offloaded all but 8 transfers of every iteration, which cost a disk-bound checkpoint a
quarter more CPU time. Now an iteration with 64 transfers enables the threads for 10 ms.

### Two copies never reached the threads

The ingest benchmark has one copy and 4,000 writers for one server. The real job has two copies and 62 writers for
each. In that shape, on tmpfs, a server took only 0.7 to 0.8 GB/s: its loop was fully busy, 47% of it in `sendmsg`, yet
no iteration had 64 transfers, and connections between servers were excluded. We had tuned the wrong benchmark.

Sends now also move when the loop's thread runs for 90% of 10 ms, on all connections. A send that is in progress
accepts further bytes, so the loop does not wait for it. 4 servers and 256 writers on tmpfs, on a shared machine:

| Variant | MiB/s |
|---|---|
| Before | 1,337, 1,321 |
| Sends and receives of clients | 1,771, 1,610 |
| Also sends to servers | 1,991, 1,892 |
| Also receives from servers | 1,864, 1,908 |
| All sends, and no receives (kept) | 1,892, 2,033; later 2,071, 2,041, 1,944 |
| Receives collected one iteration later | 2,153, 2,024, 1,901 |

On the idle machine, in five alternating runs, it gave 1,972 (1,549-2,044) against 1,537 (1,501-1,638) MiB/s. On the
disk it gave 998 (943-1,195) against 1,090 (1,073-1,171), and in seven more runs 1,143 (731-1,276) against 1,162
(960-1,251), so a small loss there is possible. It costs 13% more CPU time on tmpfs. With 4,700-byte records on the
disk it cost 28% and lost 5%; stopping at 45% utilization instead of 75% cost 34%. A commit notice may now leave after
its replies, which matters only to a backup that survives with no spare. Receives, a third of the loop, are next.

## The benchmark's order

The first checkpoint on a new cluster was 10 to 13% slower than the second, with a slowest write of 110 to
145 ms against 30 ms. A block-contiguous one right after them ran at 0.95 of the second, so the interleaved
pattern is not the slower one. With more than 12 GiB written and not deleted, every pattern fell to 200 to
370 MiB/s, in both of two runs, at the same CPU time: presumably the host's cache was full. The suite now
starts with an unmeasured run, and surrounds the other patterns with two reference runs. fio was fastest with
256 KiB blocks, so the reference is now the better of 256 KiB and 1 MiB.

fio alone confirms the slowdown: five runs of 4 GiB without a deletion gave 1,720, 1,516, 2,023, 488 and 425 MiB/s.
It probably spoiled two more measurements:

| Measure, against its reference | First form | Other forms |
|---|---|---|
| `ldfs put` | Last of the suite: 0.61, 0.67, 1.30 | On an emptied cluster (kept): 1.05, 1.31, 1.02 |
| Zipf overlap | 4 GiB file, after 16 GiB of writes: 0.38, 0.45, 0.73 | New 1 GiB file (kept): 1.00, 0.99, 0.69 |
| Throughput with a slow server | 8 GiB file (kept): 0.25, 0.20, 1.57 | On tmpfs: 1.59, 0.69, 1.09. 3 GiB file: 0.66, 1.19, 0.79 |

The other forms ran while the host's CPUs were contended, which lowered some references too. The slow server was
evicted in eight of the nine runs; in the last, throughput had fallen only to 0.65. So eviction works, but one
machine with one shared disk does not show reliably that throughput returns to 80%.

## Payload routes

On one machine, forwarding through the primary gave 1,275 MiB/s (1,179-1,351), and sending to each copy directly
1,159 (1,035-1,292). Forwarding won all six pairs.

## Variation between machines

| Measure | Earlier series | Later series (`a38d918`) |
|---|--:|--:|
| Checkpoint against fio | 1.00 (0.99-1.02), at `2bfbe4d` | 1.06 (0.97-1.26) |
| The baseline's, run alternately | 0.87 | 0.77 (0.62-0.85) |
| Cold restore against fio | 0.63 | 0.75 (0.69-0.77) |
| Sustained ingest on tmpfs, GB/s | 2.10 (2.09-2.18) | 1.99 (1.95-2.16) |
| The same before tuning | 0.85 | 0.75 (0.73-0.77) |

No change between the series was aimed at these paths. So the restore and the ingest rate are at their
targets, and the machine decides on which side. A last series, at `60ede1c` on a faster disk, gave 0.85 for the
checkpoint and 0.60 for the restore, with no less MiB/s. It includes `89e0a84`, which starts the socket threads
sooner; server CPU time was 3.02 s/GiB (2.87-3.07) against 2.79, but the two did not run alternately.

## Targets that were missed

- **Cold restore.** The first guess was the latency of 100 synchronous readers, but 300 were no faster: 1,707
  against 1,693 MiB/s. fio's random 48 KiB reads, 100 in flight, gave 41,600/s, and the restore 40,100 records/s.
  Reading ahead in the log would help only while readers keep the writers' order. It was not built.
- **One writer** stayed at 0.62 to 0.81 ms in new segments, with every variant and without any. Event loops
  that never sleep gave 0.59 to 0.63 ms, for a core each. Writing from the loop would save two wakeups, but
  a stuck disk would then stop heartbeats and seals; it was not built.
- **CPU time** has no single cause left. Sends are 28% of the loop, receives 16% and sleeping 10%.
- **Small records** still take 35 to 40 µs of loop time each, summed over both servers, mostly in sends
  and wakeups. Offloading all but 2 transfers of each iteration gave 80 (71-80) k/s.
- **4,700-byte records under Ceph's load driver** ran at 62, 15 and 18 k/s, with the same median latency (3.7 to
  3.9 ms) but a p99 of 21, 160 and 169 ms. `ldfs bench` gave 71 to 82 k/s. RADOS had a p99 of 113 to 138 ms
  in the same case, so the disk is a suspect, but the stalls were not traced. The target needs 104 k/s.
- **Interleaved against aligned writes** did not improve, because the changes sped up both: the aligned writes
  reach 1,252 to 1,694 MiB/s, against 1,311 in the baseline's one complete run.
- **4,000 opens with 64 servers.** Opening for writing connects to every primary for its fences. In a profile of
  all processes on a loaded machine, the kernel took 58%, libcrypto 19%, ldfs itself 13% and etcd under 2%.
  So even free authentication would not reach 2 s. Connecting on first use was not built: a checkpoint needs
  every connection within its first writes, so it would only move the cost.
