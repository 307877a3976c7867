# Fewer wakeups and disk writes for each record

**Problem.** On servers with 4 cores and a real disk, a 47,008-byte record in lists cost 280 µs of CPU time, and 526 µs among 331
servers; as many bytes of 1 MiB writes cost 150. A shard there gets about one record each millisecond, so each record has its own
disk write and about eight thread wakeups.

## Delayed disk writes

| Question | Options | Choice |
|---|---|---|
| How long may a bulk record wait? | A constant; a part of its call's age | An eighth of the age, from 2 to 10 ms. A constant would add 10 ms to a lone list of three ranges, and bound a rank with a window of 8 MiB to 800 MiB/s. The backup gets the age already. |
| When does the wait end? | After the delay; at a multiple of a period | The latter, so that the shards of a disk share a journal commit, a flush and a wakeup. |

## Loops that share a thread

A loop's epoll descriptor is readable when the loop has work, so another loop can watch it like a socket and run its iterations.
No shard or connection notices the move. The main loop measures each thread's busy time and decides.

| Question | Options | Choice |
|---|---|---|
| How does a loop change threads? | A pool whose threads take any ready loop; the sender runs the receiver; explicit moves | Moves. A pool must wake or poll to notice a backlog, and the second saves only two of eight wakeups. |
| What about a job that starts on an idle server? | One interval for all cases; a shorter one after idleness | 2 ms after idleness. Under load, one batch can keep a thread busy for longer than that. |
| Several disks? | | No sharing. On older kernels a submission to a frozen file system blocks, and would stall the other disks' shards. |

## Commit notices

Among many servers a link carries a record only every few tens of milliseconds, so each record had its own commit notice. With its
wakeup, such a small message costs about a tenth of the record. The notice of a queued bulk record now waits for the link's next
record. With 12 servers, the sends for each record fell from 2.64 to 2.18; a limit of 20 ms instead of 100 removed only 0.2.
I expected 6% less CPU time, and measured none: 11.9 s/GiB (10.2-12.1) against 11.0 (10.0-12.3). It stays for the packets that it saves.
The aligned timer of the grants was not timed by itself.

A backup that survives without a spare serves only the records whose notices it has. So small clusters, whose links are busy anyway,
delay none.

## Measurements

An idle virtual machine with 32 AMD EPYC cores and one virtio disk; the median and range of three runs in turn. CPU time is that of all
servers in s/GiB; 1 s/GiB is 44 µs for each record. To imitate separate machines, `tc`'s token bucket limits the loopback of a network
namespace. Two servers with 4 cores each then take the 280 µs of the real ones, and twelve take about 450.

| 2 servers, 256 ranks in lists, 265 MiB/s; each row adds to the last | CPU |
|---|--:|
| Before | 6.08 (5.93-6.22) |
| Delayed disk writes | 4.65 (4.43-4.85) |
| Loops share threads | 3.77 (3.70-4.17) |
| An idle thread sleeps until 1 ms after its last poll (dropped) | 3.42 (3.35-3.47) |

| Synchronous writers on 2 servers | A thread for each loop | Shared threads |
|---|--:|--:|
| 1 on tmpfs: median, ms | 0.328 (0.307-0.352) | 0.311 (0.279-0.319) |
| 1 on the disk: median, ms | 0.631 (0.614-0.729) | 0.631 (0.614-0.680) |
| 8 on the disk: MiB/s; CPU | 218 (191-235); 8.8 | 210 (201-244); 6.5 |
| 32 on the disk | 506 (450-574); 5.3 | 475 (464-527); 5.2 |
| 8 on tmpfs | 503 (490-553); 8.0 | 533 (505-567); 6.9 |
| 256 on tmpfs | 3,171 (2,706-3,253); 5.0 | 3,163 (3,145-3,279); 5.0 |

## What failed

- **Sleeping between iterations** saves a further 9%, but would delay lone writes too. [The patch](experiments/server-sleep-between-iterations.patch) has it.
- **1.8 s/GiB for 256 synchronous writers on 4 servers** is out of reach. They take 3.21 with two threads each, 2.76 on one thread
  that never splits, and 2.55 if that also sleeps for 0.5 ms. The copies and checksums alone take 0.9, and each reply has its own send.
- **Link-time optimization** (ThinLTO) and **code in huge pages** changed nothing measurable. The former ran only on a busy machine.
- **Huge pages on tmpfs** (`MADV_COLLAPSE`) cut a write's cost to a third, but their allocation took four times as long.

Nothing raised the rate of 256 synchronous writers on tmpfs. The shards' threads are 75% busy in every variant that keeps their
number, and wait for a core 7% of the time. So I no longer think that a few busy stripes are the limit; a short delay of any one loop probably
collects all writers. [This patch](experiments/server-on-tmpfs.patch) has the switches.

| Variant | MiB/s | CPU |
|---|--:|--:|
| No change | 3,180 (3,093-3,212) | 5.24 |
| `ftruncate` instead of `fallocate`, which is 24% of the profile; another series | 3,179 (3,099-3,228) | 4.54 |
| `fallocate` at idle priority | 3,140 (3,139-3,200) | 5.28 |
| 8 events in an iteration instead of 64 | 3,036 (2,895-3,193) | 5.24 |
| Client sockets only on 4 loops without a shard; on 8 | 3,043 (2,777-3,155); 3,033 (2,779-3,056) | 5.62; 5.75 |
| 12 shards, with `ftruncate` | 3,056 (2,961-3,429) | 5.52 |
| Loops pinned to cores | 3,149 (3,148-3,254) | 5.07 |
| Each rank writes its own block of the file | 3,138 (3,077-3,510) | 5.24 |
| The log is not written at all, as an upper bound | 3,985 (3,776-4,165) | 3.44 |

## Against the releases

Commit 4d540f4, three runs in turn; the host took CPU time from the third. MiB/s, with 256 synchronous writers unless noted.

| Measure | 0.2.0 | 4d540f4 | Ratio; target |
|---|--:|--:|--:|
| tmpfs checkpoint, against the traffic model | 3,129 (2,586-3,430) | 3,234 (2,573-3,251) | 0.74 (0.72-0.76); 0.75 |
| Restore | 5,257 (3,590-5,558) | 5,572 (3,449-5,669) | 1.29 (0.97-1.31); 1.0 |
| 4,700-byte records | 773 (438-822) | 795 (474-819) | 0.56 (0.42-0.62); 0.6 |
| 1 MiB writes | 3,844 (3,714-3,908) | 3,754 (3,651-3,931) | |
| Lists, against 1 MiB writes | | 3,048 (2,970-3,245) | 0.83 (0.83-0.87); 0.9 |
| 4,000 writers, 6 GiB with their connection setup | | 2,359 (1,575-2,393) | 0.73 (0.48-0.93); 0.8 |
| One writer's median, ms | 0.328 (0.303-0.377) | 0.315 (0.274-0.356) | |
| Disk checkpoint | 986 (978-1,170) | 1,032 (1,012-1,211) | |
| Its CPU time, s/GiB | 3.65 (3.25-3.70) | 3.45 (3.18-3.63) | target 1.8 |
| Cold restore, against one fio job type | 1,800 (1,767-2,349) | 2,272 (2,125-2,285) | 1.15 (0.95-1.36); 0.85 |

The checkpoint's ratio rose only because the model was slower than before. With the whole cluster on 1, 2 and 4 cores, the rate was 0.99
(0.97-1.01), 0.98 (0.93-1.06) and 0.91 (0.90-0.97) of 0.1.0's.

Two changes followed. Threads merged up to a summed load of 0.7; with 1.0, the disk checkpoint took 3.29 (2.74-3.40) s/GiB at the same rate,
and 4 writers on tmpfs got 386 MiB/s instead of 345. The final rule equals that for two equal loads, and leaves a saturated thread alone.
Two local servers on 4 cores now get two threads each. The host took so much CPU time from the run of both changes that its rates varied
by a factor of two: 4 cores gave 0.99 (0.92-1.05) of 0.1.0, and 8 and 32 writers on tmpfs gave no usable comparison.
