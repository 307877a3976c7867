# A server's packets and wakeups among many servers

**Problem.** On [64 separate servers](64-servers.md), a record of a list cost a server 6 packets, and its restore 4.4, where 0.4.0 needed 3.3. That network costs CPU time for each packet.
**A restore now takes 2.0 packets in the same traffic on one machine, down from 3.5 to 3.7. A checkpoint stays at 5.0, of which 4.3 are data and TCP's own acknowledgements.** [The roofline's targets](#against-the-targets) for the servers remain missed; lists reached theirs in one of two series.

## Method

Twelve servers with 4 shards each and 12 mounts with 16 ranks run in a network namespace, with the real network's MTU of 60,000 and no segmentation offload. As on 64 servers, a replication link carries about one group.
A packet socket attributes each packet to its connection's kind and its first frame. A packet between two servers counts twice, as in their interface counters. This gives 6.9 and 3.2 packets for 0.4.0, against the real 6.4 and 3.3.
[The patch](experiments/server-packets.patch) has the tools, and a switch for each variant below.

| Packets for each 47,008-byte record of a list; one run each, on a loaded machine | 0.4.0 | Before (6ecddd6c) | After, with the mount's batches (0a08a8eb) |
|---|--:|--:|--:|
| Checkpoint: data, with the lone commit notices | 2.94 | 2.96 | 2.68 |
| Replies, grants and the backups' acknowledgements | 1.15 | 0.84 | 0.54 |
| TCP's acknowledgements | 1.30 | 1.06 | 1.61 |
| Epoch confirmations, for size queries | 1.18 | 0 | 0 |
| **All, with heartbeats** | **6.87** | **5.03** | **4.99** |
| Restore: data | 0.87 | 1.03 | 0.90 |
| Requests, grants and receipts | 0.04 | 0.13 | 0.12 |
| TCP's acknowledgements | 0.36 | 0.37 | 0.38 |
| Epoch confirmations, with their TCP acknowledgements | 1.78 | 1.80 | 0.46 |
| **All** | **3.19** | **3.45** | **1.99** |

The last column has 8 mounts with 19 ranks, and a token bucket of 10 Gbit/s. That makes packets arrive one at a time, and so adds TCP acknowledgements: with 8 Gbit/s, the middle column has 5.63 and 3.72.
Of the restore's regression of 1.1 packets, this reproduces only 0.26: receipts of lent buffers, and less well filled data packets. Epoch confirmations were half of all packets in both releases, so I removed those.

## Changes

An otherwise idle virtual machine with 32 AMD EPYC cores and the modelled device; the median and range of three runs in turn, before the mount's batches. CPU time is the servers' µs for each record.

| Change | Workload | Without | With |
|---|---|--:|--:|
| A queued read reuses an epoch confirmation | Restore on 12 mounts, 24 Gbit/s: packets | 2.84 (2.79-2.86) | 2.31 (2.26-2.52) |
| | CPU | 129 (125-141) | 124 (107-126) |
| `SO_RCVLOWAT` holds the missing bytes of a frame | Requests of 331 KiB, MTU 9,000, 12 Gbit/s: checkpoint, CPU | 387 (382-402) | 366 (355-376) |
| | Its sleeps for each record | 1.62 (1.51-1.86) | 1.33 (1.20-1.38) |
| | Restore, CPU | 227 (211-231) | 187 (181-207) |
| | Requests of 124 KiB, MTU 60,000: checkpoint, CPU | 216 (188-222) | 215 (202-221) |
| | Restore in requests of 65 KiB: packets; CPU | 2.20 (2.10-2.39); 113 (96-129) | 2.31 (2.26-2.52); 124 (107-126) |
| A receipt waits for 100 ms instead of 10 | Checkpoint: packets | 5.21 (5.14-5.22) | 5.20 (5.14-5.44) |
| | Restore: packets | 2.43 (2.25-2.44) | 2.31 (2.26-2.52) |

- **Reused confirmations.** [An earlier attempt](server-messages.md#not-kept) compared ages, which a paused clock breaks. A request that the client sent after a piece's start arrived after that start, whatever the clocks do,
  so its arrival time on the server is a safe bound. [The rule](../docs/internals/ordering.md#replication). I expected nearly all confirmations to go, and half did: only a piece that has waited behind another request has a bound.
- **The low-water mark** was measured with a minimum of 32 KiB. That lost in the restore of small requests, since TCP acknowledges at once below the mark. The minimum is now 64 KiB, which no single record reaches; that value was not timed again.
  The checks for silence need to see partial frames, so the mark ends after 10 ms. With a token bucket, a server's CPU time includes the delivery of other processes' packets, which is probably the restore's gain.
- **Later receipts** gain nothing measurable here, because the modelled disk answers within 10 ms. They stay because a real backup's delayed write and sync take longer, and each receipt then had its own packet. That is by reading.

On 64 separate servers, one run each with the mount's batches and all other changes up to 457462e2: a record of a list took 4.8 packets and 179 µs of ldfs instead of 5.4 and 211 on 6ecddd6c, but the checkpoint was no faster (61.4 s against 61.8).
A restore took 1.8 packets and a single record 6.0, where [the first run](64-servers.md) had 4.4 and 9.2.

## Not kept

The thread that submits disk transfers is woken twice for each: for the submission, and because io_uring posts a completion from the submitting thread. With sparse traffic that is most of a server's sleeps.
Four servers with 4 shards on a virtio disk, lists of 8 at 3 Gbit/s; one run each on a loaded machine, in CPU µs and sleeps for each record:

| Variant | Checkpoint | Restore | Why not |
|---|--:|--:|---|
| A thread for each ring, as now | 433; 4.1 | 203; 1.5 | |
| The loop submits | 350; 1.4 | 153; 0.5 | A stalled disk [blocks the loop](bugs/N60-blocking-submit.md), and the real machines' disks stalled for 1 to 20 s. On the modelled device it saves 5% in single records, and 15% in a restore of lists. |
| The loop submits with `IOSQE_ASYNC`; the kernel's workers are counted | 377; 2.2 | 182; 0.9 | The disks of a thread share its workers, so one that hangs can take all of them. It is the most promising variant for a server with one disk. |
| One submitting thread for a disk's shards | 398; 3.3 | 187; 1.2 | Submissions are 11% of the CPU time, so that thread would limit a disk with 8 busy shards. |

| Wrong guess | Result |
|---|---|
| The 64 servers' ratio is low only because they start cold | The first touch of memory has 16 to 19% of a profile on a loaded machine. On the idle one, a second checkpoint took 1.99 (1.69-2.03) s/GiB instead of 2.16 (1.77-2.22). The suite now prints both. |
| Idle timers | An idle server takes 6 ms and 66 wakeups each second, which is under a tenth of that workload. |
| The model's workers evict the servers' caches in a restore | On cores of their own: 0.63 (0.57-0.64) s/GiB, against 0.62 (0.51-0.68). |

TCP acknowledges every second segment, and a receiver can delay that only with a small fixed buffer. I did not try it: that would limit a real network's windows.

## Against the targets

The roofline's CPU time over the servers', on the modelled device; each side is the median of three runs in turn, in s/GiB. The host took CPU time from all runs of the second series, and the servers' data path differs
between the two only in the minimum of the low-water mark. My change of the suite broke its workloads with a mount in that series, so they were measured on a machine with a load of 60 to 100 (991cef11), where lists had 0.50.

| Workload | Earlier | af363454, with switches | 457462e2 | Target | Bottleneck |
|---|--:|--:|--:|--:|---|
| Checkpoint in lists | 0.69 | 0.95 / 1.42 = 0.67 | 0.86 / 1.53 = 0.56 | 0.65 | The receive copy. The roofline itself varies from 0.70 to 1.17. |
| The same through a mount | 0.60 | | Loaded: 0.67 / 1.40 = 0.48 | | |
| A node's list on 64 servers | 0.52 | 1.14 / 2.16 = 0.53 | 1.09 / 2.24 = 0.49 | 0.65 | 64 processes on 8 cores sleep 3 times for each request of 304 KiB. A cold start is 5 to 8%. |
| Single records | 0.36 | 1.03 / 2.97 = 0.35 | 1.17 / 3.67 = 0.32 | 0.5 | Wakeups and switches have 16% of the samples, the receive copy 12%, the staging copy and other moves 7%, and the checksum 5%. About 30% is logic, of which no function has over 1%. |
| The same through a mount | | | Loaded: 1.09 / 2.47 = 0.44 | | |
| Restore in lists | 0.60 | 0.35 / 0.62 = 0.56 | 0.34 / 0.59 = 0.58 | 0.8 | The submitting thread costs 15%. On a loaded machine, 47% of the samples are in ldfs, and no function has 2%. The roofline submits no reads. |
| The same through a mount | 0.49 | | Loaded: 0.30 / 0.64 = 0.47 | 0.8 | The same, and the servers verify a mount's reads. |

**None of this entry's changes moves these ratios**: with two servers, links batch well and packets arrive faster than a loop reads them.
For single records, the three known options together (submitting on the loop, 5%; `zero_copy`, 8%; one thread, about 15%) would give about 0.47, and each has a cost that rules it out as a default.

[On tmpfs and on a disk](../docs/internals/benchmarks.md#on-tmpfs-and-on-a-disk), lists keep their gains over 0.4.0, and every byte was restored after `SIGKILL`.
Single records through the C API gain nothing there: the servers took 0 to 8% more CPU time than 0.4.0 in all six pairs of checkpoints, at rates whose ranges overlap. I did not find the cause.
