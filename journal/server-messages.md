# Fewer messages among many servers

**Problem.** Two servers hide the cost of a message, because each link batches. With 16 servers a single record took 6.8 packets and twice the CPU time,
and a run on 64 machines showed the same for lists. There an interleaved list has one record in each group. **Five small changes remove some messages, system calls and
waits. None comes near the roofline's targets, and only the threads' thresholds raise a rate, on tmpfs.**

## What the profiles showed

| Workload | Finding |
|---|---|
| Single records, 2 servers | The kernel has 58% of the samples, and ldfs's logic 28%. The allocator has 2%, and no function of the logic more than that. The hottest instructions are loads: each record moves about 250 KB through a core's 1 MiB cache. |
| The same on 16 servers | Sends have 26%, and the ring's submitting thread about 12%. |
| A node's list on 64 servers | Each server gets only 64 MB. Of 86,000 read events for 13,800 pieces, 7,000 were lone commit notices, 6,000 grants and 4,500 fence queries. The first touch of buffers has 14%, and idle timers take 0.5 s of each second. The roofline touches its memory and connects before its measurement. |
| Restore in lists | `splice` has 36%, as in the roofline. ldfs has 37%, spread over some 14 coroutines and the index. |

## Changes

An otherwise idle virtual machine with 32 AMD EPYC cores; the median and range of runs in turn. The host took CPU time from some runs.
CPU is the servers' s/GiB on the modelled device. [This patch](experiments/server-messages.patch) has the switches.

| Change | Workload | Without | With |
|---|---|--:|--:|
| On a link in steady use, a single record's commit notice leaves with the next record | 16 servers; six runs: packets for each record | 6.83 (6.80-6.91) | 6.11 (6.03-6.28) |
| | CPU | 4.26 (4.01-6.30) | 4.19 (3.61-5.27) |
| Queued reads of a list share epoch confirmations | 16 servers, one mount, 8 Gbit/s; three runs: packets | 2.58 (2.48-2.74) | 2.50 (2.49-2.59) |
| | CPU | 2.45 (2.34-2.93) | 2.09 (1.92-2.43) |
| A server sends from 32 KiB on by page reference, instead of 128 | Restore of single records, 2 servers; six runs: CPU | 2.02 (1.83-2.45) | 1.90 (1.70-2.26) |
| A worker sleeps on a semaphore | Futex calls for each disk submission | 3.4 to 5 | Not counted again or timed |
| A shard verifies a capability once for all connections | | | Not timed; the memory of 8,192 clients did not fall measurably |

- All ranges of CPU time overlap. Confirmations and page references won each pair of runs, and the notices did not; they stay for their packets.
- Lists of the C API do not queue on an unlimited network, so their confirmations do not wait, and nothing changes.
- A notice waits only with spare servers, as for lists, because a backup that survives alone serves only the records whose notices it has.
- The first cache of capabilities had one entry for each file and mode. The signed change time varies among a job's opens, so entries evicted each other.

## When to use another thread

Synchronous ranks wait for a busy thread, so they never saturate it, and the loops stayed merged at 65 to 75% while 20 cores were idle. My first series
gave the servers only 4 GiB, and so two shards each. Those were the limit at any threshold, and I wrongly concluded that the thresholds did not matter.
With 16 GiB, 4 servers on tmpfs; MiB/s of all three runs, of which the host disturbed the second most:

| Split at; merge up to | 8 ranks | 64 ranks | 256 ranks | Restore, 256 ranks |
|---|--:|--:|--:|--:|
| 0.92; 0.9 | 615; 549; 562 | 1,423; 1,211; 1,273 | 1,920; 2,227; 1,803 | 3,681; 2,682; 2,117 |
| 0.8; 0.5 | 489; 259; 534 | 1,447; 1,338; 2,070 | 1,739; 1,935; 2,495 | 4,356; 2,455; 2,950 |
| **0.6; 0.5** | 496; 247; 436 | 1,950; 1,033; 2,062 | 2,398; 2,491; 3,037 | 5,149; 3,288; 4,775 |

Eight ranks lose 10 to 22% in the undisturbed runs of both series, since each request then wakes sleeping cores. A checkpoint has many ranks, so the last row was chosen for tmpfs.

## On tmpfs and on a disk

Two servers with 4 cores each and 256 synchronous ranks, with the old and the new values of both the thresholds and the size for page references. Two runs in opposite orders;
MiB/s and CPU. Every byte was restored after `SIGKILL` of the servers.

| | Checkpoint, old | New | Restore, old | New |
|---|--:|--:|--:|--:|
| tmpfs | 1,469, 1,555; 3.99, 3.73 | 1,539, 1,552; 3.99, 3.93 | 2,880, 2,740; 2.00, 2.04 | 3,065, 2,707; 1.94, 2.09 |
| Virtio disk | 1,194, 1,239; 3.31, 3.36 | 1,121, 1,103; 3.61, 3.50 | 2,530, 1,941; 2.18, 2.49 | 2,135, 2,047; 2.38, 2.54 |

**Neither confirms the gain of page references, and the disk lost 6 to 11%.** Four runs of each change by itself, on an overloaded machine, showed no loss from the page
references. So I blame the thresholds, and a server with a device keeps the old ones. That combination was not timed on an idle machine.

## Against the targets

[The figures](../docs/internals/benchmarks.md#the-roofline) were taken with the lower thresholds.

| Ratio | Before | Now (the three runs) | Target | Bottleneck |
|---|--:|--:|--:|---|
| Checkpoint in lists | 0.71 | 0.69 (0.59, 0.69, 0.58) | 0.65 | The receive copy |
| On 64 servers | 0.50 | 0.52 (0.34, 0.53, 0.52) | 0.65 | Wakeups, and fixed costs over 64 MB for each server |
| Single records | 0.35 | 0.36 (0.32, 0.35, 0.37) | 0.5 | Cache misses all along the path, and changes of thread |
| Restore in lists | 0.63 | 0.60 (0.61, 0.57, 0.64) | 0.8 | The logic of a request, which has no hot spot |

"Now" divides the medians; the runs' own ratios for lists have a median of 0.59. No separate short path was built: the profile has no part that it could skip for a gain of 30%.

## One server with 8 disks

Eight times the threads give 3.5 times the rate in single records, and double the CPU time of each: nearly every request changes loops, and batches shrink.
From 512 to 2,048 clients the CPU time stays, and the memory remains far below its budgets. With 8,192, each has only 33 records; a checkpoint then costs a fifth more,
and **a restore 70% more**, in one run on a disturbed host. An earlier profile of that restore had handshakes, fence queries and route polls, but no dominant function. The cause is not established.
The earlier figure for 8,192 clients is withdrawn: under a limit of
20,000 descriptors, one credential gets 7,695 connections, and the other clients retried until some had finished. The suite now uses two credentials.
That limit also kept 73,000 connections from being measured; they need a limit of 165,000. With 4 KiB records the peak memory grew by 30 to 37 KiB for each client,
budgets included, which extrapolates to at most 2.6 GiB.

## Not kept

| Idea | Why not |
|---|---|
| A request for a buffer takes a cached one of a larger size; staging buffers in powers of two | The resident memory fell from 61 to 56 MiB on 64 servers, and not at all on 16. It is data in flight, not fragmentation. |
| A read reuses a confirmation that is younger than its call, by the clocks | Not built. A paused virtual machine's clock can stand still, which would give a stale read. |
| A loop sleeps between iterations | [Measured before](server-wakeups.md). It saves CPU time only while cores are idle, and synchronous ranks pay for it in time. |
| Kernel workers submit the disk writes (`IOSQE_ASYNC`) | Not built. The model leaves their CPU time out, so the gain would be false. |
| Pools for coroutine frames, fixed headers | Not built. The allocator's share bounds the gain at about 2%. |

[The p99 on one disk](p99-on-one-disk.md) was explained earlier.
