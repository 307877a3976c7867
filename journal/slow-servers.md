# Proportional control of slow servers

**Problem.** Every synchronous writer soon queues at the worst server. Eviction took 4 s, removed a whole
server and returned it at full load. With one network at half of its load, the first checkpoint ran at
0.72 of a healthy one.

The figures are single runs of about 10 s on 16 servers and 12 or 16 client machines with 4 cores each,
and 1,000 writers; every checkpoint was read back and compared. The network is a software tunnel, and the
machines differ by up to 2 times, so each ratio is against a healthy run on the same machines.

## Design

A server's load has two parts that can leave separately. Swapping primary and backup saves it the
forwarding and copies nothing. Replacing it saves everything, but it must later copy what it missed. So
mild overload moves primaries, and severe overload memberships. The substitute never backfills: together
with the slow holder it is the second copy, which the manager checks from the reported coverage.

| Version | Result |
|---|---|
| Latency against the median, 7% of the roles per doubling | Simulated, 8 servers, one disk at half: 0.32 to 0.5 of healthy, with continual moves. When one server holds all writers the median collapses, and ordinary queues look like overload. |
| Against the mean over all servers; substitutes spread by a cost per role | 0.6 to 0.85. Every epoch change still forced an index snapshot on its members. |
| No snapshot for an epoch change alone; each step raises the server's threshold by a quarter | Real machines: 0.74 for a network at half, and 0.74 for a disk at a quarter. The damping left the slow server one step short for the whole run. The throttled disk stalled, was evicted, and returned at full load three times. |
| Steps grow while an overload lasts, and only its end raises the threshold; an evicted server returns gradually; the queue of one pause is ignored | 0.97 (twice) and 0.95. Simulated: 0.87 to 0.93 once settled. |

The last row's three changes were measured together. By the logs, the first explains the network's figure
and the second the disk's. The third cut the roles moved during periodic pauses from 153 to 0 and 52.
The lesson is the asymmetry: taking too much from one of 16 servers costs 3%, and too little costs 25%.

## Results

| Case | Result | Goal |
|---|--:|--:|
| Healthy against the traffic model: C API; `ldfs run` | 0.73 to 0.86; 0.80 | 1.0 |
| The same on 32 servers | 0.76; 0.83 | 1.0 |
| Restore against the model (32 servers) | 1.14 to 1.28 (0.74 to 1.22) | 2.0 |
| Each server pauses for 200 ms every 10 s | 0.81, 0.87 | 0.9 |
| One network at half; longest write | 0.97, 0.97; 1.2, 1.4 s | 0.93; 0.5 s |
| One disk at a quarter | 0.95 | 0.9 |
| One network in eight at 70% | 0.84 | 0.9 |
| Extra copying in two healthy minutes on 32 servers | 0.6%, 0.2% | 2% |

On healthy machines the balancer gains nothing measurable: 1,602 MiB/s with it and 1,577 without. The gap
to the model is therefore not placement. The tunnel took 1.1 cores of a server and ldfs 0.65, and ldfs
sends more packets per record. One event loop instead of four gave 1,554 against 1,742.

A capped network drops packets, and an epoch change that involves it took up to 0.9 s. Its catch-up after the
checkpoint also filled that network: each of four shards had four pages of 4 MiB in flight, or 0.6 s of it.
Pages now halve when one takes over 40 ms. A restore straight after the checkpoint, in three alternating runs:

| Pages | Evictions | Longest read, ms | MiB/s |
|---|---|---|---|
| 4 MiB | 3, 4, 4 | 1,485, 990, 927 | 2,217, 2,143, 2,451 |
| Adaptive | 0, 0, 0 | 367, 306, 366 | 2,334, 2,118, 2,057 |

On those machines a healthy checkpoint ran at 1,829 MiB/s, the nine with a capped network at 0.79 to 0.95 of that,
and one with 200 ms pauses at 0.68; a paused server gave a write of 0.86 s. These builds had the client change that
was [later reverted](stalls-and-broken-links.md#estale-without-a-failure), which waited longer for a former primary.

## Reads from a backup

A backup has every acknowledged record, but may not know that it is committed. It therefore refuses while
it has a pending record of the file, and confirms the epoch as a primary does. Spin finds no violation with
both rules, and one without either (`tests/models/backup_read.pml`).

Restores ran at 1.11 to 1.13 of the model before, and 1.14 to 1.28 after, on different machines. The gain is
small because the confirmation still passes through the slow member, and only a lease would remove it.
At first single cache misses diverted reads, and a healthy restore read up to 1.4 times as much from disk.
A sample now counts as at most twice the average.

## Designs without an epoch change

Built in `bench/traffic_model`, and run on one set of 16 servers; MiB/s.

| Design | Healthy | 200 ms pauses |
|---|--:|--:|
| Equal shares | 1,858 | 1,811 |
| A third member takes a record whose backup is 20 ms late (`--hedge-after 0.02`) | 1,603 | 1,396 |
| The primary picks its least loaded backup (`--least-loaded`) | 2,168 | |
| That, and each writer stays on one primary (`--pin`) | 2,571 | |

The third member loses 14% and 23%, so it is not in the product. In a saturated cluster lateness is a queue,
and a second transmission lengthens the queues. It also does nothing for a paused primary. Only one delay
was tried.

A free choice of backup gained 17% in this run and 12% in earlier runs on 32 servers. It is not built;
[backup-choice.md](backup-choice.md) has a design.
Pinned writers need a layout that depends on the writer, and then an index of every record to find it.

## Oscillation among the healthy servers

With one network at 70%, the healthy servers shed roles to each other once the slow one was relieved. The scenario allows 64 epoch
changes in 4 s, and had passed by the luck of its seed. Epoch changes for seeds 1 to 6, or 1 to 9:

| Rise of the threshold after each overload | Epoch changes |
|---|---|
| 25% for that server | 73, 88, 88, 75, 25, 27 |
| 50% (kept) | 26, 20, 31, 66, 27, 33, 41, 71, 19 |
| 75% | 24, 21, 34, 72, 34, 23, 38, 82, 22 |
| 25%, and 6% for all servers | 30, 48, 80, 36, 58, 19 |
| 25%, and 12% for all servers | 30, 63, 0, 21, 62, 62 |
| 50%, and 6% for all servers | 28, 75, 72, 36, 73, 19, 15, 34, 19 |

So the oscillation is reduced, not removed: 2 of 9 seeds still exceed the limit. All figures from separate machines above used 25%.
