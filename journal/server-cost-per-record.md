# The server's cost for each record

The [sharded server](sharded-server.md) seemed 24% slower than 0.1.0 with 4,700-byte records on one core. It took
3.5 s of CPU time for each GiB on a disk, where 0.1.0 took 2.7 and the target is 1.5.

## A wrong guess

I expected the cost in the features that 0.1.0 lacks. A profile of the checkpoint on a disk (`perf record`, on a loaded
virtual machine without hardware counters) does not show that:

| Part | Share of the samples |
|---|--:|
| `sendmsg`, with the receiver's TCP processing on loopback | 25% |
| `recv` | 11% |
| `epoll_wait` | 8% |
| Submitting disk writes; their staging copy | 7%; 6.5% |
| Index and applied table | 5% |
| Checksums | 3% |
| `eventfd` wakeups between loops; the `POLLRDHUP` check | 0.7%; 0.5% |
| Counters of `ldfs top`; routing to the shard | 0.4%; 0.4% |

A frame for a shard on the socket's loop already crosses no queue, and its reply is encoded once.

## Variants

[This patch](experiments/server-cost-per-record.patch) has a switch for each. The workloads and the machine are those
of the sharded server's entry. Each cell is MiB/s and the servers' CPU time in s/GiB. Each variant ran twice.

The host disturbed the first tmpfs round (70 s of waiting), so this table has only the second. Its first row ran first,
and every variant beat it, so part of each gain may come from the order.

| tmpfs, 8 loops | Checkpoint | Restore | 4,700 bytes |
|---|--:|--:|--:|
| No change | 2,796; 5.15 | 5,088; 2.44 | 736; 19.6 |
| A cache of blocks for each loop (kept) | 3,135; 4.70 | 5,108; 2.44 | 834; 17.7 |
| No read-ahead (kept) | | 5,670; 2.52 | |
| Commit notices with the next record, or after 5 ms | 3,031; 4.97 | | 800; 18.2 |
| Replies from the shard's thread | 3,019; 4.81 | 5,252; 2.36 | 804; 17.7 |
| `ftruncate` instead of `fallocate` | 2,978; 4.56 | 5,054; 2.48 | 777; 18.2 |
| The first four, no `POLLRDHUP` check, and transfers one iteration later | 3,171; 4.61 | 6,395; 2.17 | 811; 17.6 |

| Disk, 2 loops and 2 shards | Checkpoint | CPU |
|---|--:|--:|
| 0.1.0 | 1,116-1,183 | 2.62-2.72 |
| No change | 1,162-1,177 | 3.21-3.25 |
| A cache of blocks for each loop | 1,101-1,145 | 3.25 |
| Commit notices with the next record | 1,115-1,148 | 3.15-3.27 |
| Replies from the shard's thread | 1,081-1,113 | 3.17-3.27 |
| An idle loop with a write in flight waits only for the disk, for 0.5 ms | 1,152-1,183 | 2.79-3.04 |
| The same for 1.5 ms | 1,052-1,123 | 2.81-2.92 |
| Both shards on one loop (`threads = 1`) | 1,162-1,221 | 2.52 |
| One loop, a wait of 1 ms, late commit notices and the cache | 1,093-1,132 | 2.31-2.43 |

| tmpfs, 1 core; MiB/s | Checkpoint | Restore | 4,700 bytes |
|---|--:|--:|--:|
| 0.1.0 | 595-637 | 1,561-1,776 | 240-253 |
| No change | 592-619 | 1,418-1,557 | 223-229 |
| No read-ahead; transfers one iteration later | 624-643 | 1,462-1,550 | 217-229 |
| The cache; no `POLLRDHUP` check | 581-651 | 1,563-1,694 | 217-230 |

## Choices

- **The cache of blocks** is kept. Each read of a socket took a block from a pool under a lock, and that block had
  last been on another core. It gains nothing with two loops.
- **No read-ahead on tmpfs** is kept. The disturbed round agreed: 5,069 against 3,909.
- **Late commit notices** gain nothing on the disk. They also lengthen the time in which a backup that survives alone
  cannot serve what was acknowledged.
- **Replies from the shard's thread** ran without the lock and the memory accounting that they would need, so the rows
  are an upper bound. They add nothing to the checkpoint once the cache is there.
- **Waiting only for the disk** saves 10% of the CPU time. But it delays the reads and the other disks that share the
  loop's sockets, most of all while a disk is slow, and the checkpoint is no faster.
- **`ftruncate`** would give up the reservation of space. **The `POLLRDHUP` check** is needed for P5 and costs at most 1%.
- **Loops that share a thread under light load** were not built. `threads = 1` bounds their gain at 22%, and that
  thread is 70% busy at this rate, where a policy that protects the checkpoint's time would already start a second one.

Four alternating runs of the final code on tmpfs confirm the restore's gain. The cache saves only 3% of the CPU time:
its 12% higher rate above came from the order of the runs. Median and range:

| Both changes | Checkpoint | Its CPU time | Restore | 4,700 bytes |
|---|--:|--:|--:|--:|
| Off | 3,001 (2,610-3,069) | 5.20 (5.15-5.71) | 4,344 (4,120-4,503) | 713 (659-788) |
| On | 3,036 (2,961-3,305) | 5.03 (4.87-5.05) | 4,957 (4,495-5,093) | 716 (626-759) |

No combination comes near 1.5 s/GiB. On one core, small records remain 8% slower than with 0.1.0.

## Two cleanups

`Buffer` now always owns its storage. Borrowed memory is a `BufferView`, which can only be encoded and sent.

The manager's count of unanswered heartbeats is no duplicate of `SilenceDetector`. The detector takes any bytes as a
sign of life, and the socket's loop answers its keepalives. A heartbeat needs the reply of every shard, so only it
detects a shard that hangs.
