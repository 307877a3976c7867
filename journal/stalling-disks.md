# Unequal servers and disks that stall

**Problem.** On [64 real servers](64-servers.md) a checkpoint ended with 3 s at a third of its rate. On 235, the rate fell from 17,000 to 10,000 MiB/s within 70 s, while 337 GB were copied,
and calls took up to 26 s. No server failed in that run. [The manual](../docs/internals/slow-servers.md) has the resulting rules.

## What the 235 servers showed

| Observation | Figure |
|---|---|
| Evictions in 162 s | 44, of 32 servers; 27 for a stalled disk |
| Length of those stalls, by the disks' busy time | Mostly 1 to 2 s. About four lasted over 7 s. |
| Time for which a server stayed evicted | 17 s, and 33 s the second time, which exceeds the grace period |
| Copied to servers that had returned from an eviction | 102 GB, at full speed, onto the worst disks |
| Copied to servers that were never evicted | 235 GB, by up to 109 servers at once |

By reading, the second kind has four causes: the end of the grace period, an evicted substitute (which had none), the merge of each group whose only complete member was evicted, and the limit on borrowed space.
A group that is copying cannot move, so the balancer lost its means as well.

## Reproduction

Both use `ldfs_simulate degradation --servers 16 --speed-spread 0.4`. Times are over the ideal; equal, quiet servers have 1.02 to 1.06.

| Name | Further options |
|---|---|
| Unequal | `--racks 8 --clients 8 --writers 300 --list-length 89 --seconds 15 --speed-drift 0.03 --idle-seconds 3` |
| Stalling | `--racks 16 --clients 6 --writers 288 --list-length 16 --records-per-second 400 --seconds 25 --speed-drift 0.15 --stalls-per-second 0.3 --disk-stalls-per-second 0.15 --capacity-bytes 88000000` |

The disks of the second end about 70% full. It evicts a quarter of its servers, so it is harsher than the real run.

## The tail

Under deep lists every server has seconds of backlog, so none has twice the median delay, and none counts as saturated. A server within 15% of its share also keeps its roles. Its excess accumulates as backlog, which is the tail.

| Unequal | Checkpoint | Epoch changes |
|---|---|---|
| Before | 1.24, 1.18, 1.25 | 40-75 |
| A server sheds roles at once when its backlog exceeds the mean by 0.7 s | 1.12, 1.11, 1.11, 1.12 | 73-110 |
| The same at 0.4 s, with half the horizon | 1.12, 1.10, 1.10, 1.12 | 235-250 |
| At 0.7 s, once that has lasted for a second | 1.13, 1.10, 1.15, 1.13 | 83-143 |
| The same on a later commit | 1.11, 1.12, 1.17, 1.16 | 86-147 |
| There, 2.5 s for a server that keeps up, since equal servers' queues vary (kept) | 1.14, 1.13, 1.16, 1.14 | 71-120 |

The first variant acted on single stalls, before the capacities were known. On hosts that pause once a second it took 1.35 and 1.25, against 1.33 and 1.35 before, and its restores took 1.53 and 1.38, against 1.23 and 1.17.

## Copying

| Stalling, seeds 1 to 4 | Checkpoint | Copied, % of it | Longest call, s |
|---|---|---|---|
| Before | 1.57, 1.44, 1.77, 1.71 | 15, 5, 12, 15 | 6, 5, 15, 11 |
| Only: an evicted server's copies count, its catch-up waits, and a substitute has a grace period | 1.48, 1.41, 1.77, 1.52 | 1.7, 2.5, 2.6, 4.3 | 6, 5, 15, 9 |
| Also no merge within 3 s | 1.55, 1.40, 1.77, 1.49 | 1.6, 2.0, 2.2, 2.3 | 5, 5, 15, 9 |
| Also net borrowed space | 1.55, 1.40, 1.77, 1.46 | 1.6, 2.0, 2.2, 1.6 | 5, 5, 15, 9 |
| Also shedding by backlog | 1.45, 1.37, 1.83, 1.49 | 2.3, 1.3, 1.8, 1.0 | 5, 5, 16, 8 |
| Also a merge from an evicted holder, and no return with a hung disk; on a later commit | 1.51, 1.35, 1.72, 1.54 | 2.7, 1.3, 2.9, 2.4 | 7, 6, 11, 9 |

So the copying is gone, but the time fell by only 6% on average, nearly all of it by the first change. With 32 servers whose disks ended over 90% full, an earlier version of these rules still copied 28 and 41%, against 30 and 48%.

**The cost.** A group keeps a single complete member until the busy period ends. The old data of an evicted server that answers has one good copy and one on that server, for up to its backoff and 10 s.
More groups have holders after a checkpoint, and a restore that follows at once reads those from one server.

## What failed

| Option | Result |
|---|---|
| A grant names the groups whose backup is slow, and the client sends the others first ([patch](experiments/congested-groups.patch), on a draft of 7e142b34) | 1.37, 1.29, 1.35 against 1.30, 1.31, 1.36 on pausing hosts. I had guessed that those groups fill the windows of fast primaries. |
| A client first reads the pieces that only one server has | Restores of 1.10, 1.14, 1.29, 1.22 against 1.11, 1.17, 1.32, 1.23. Too little for a second queue. |
| The guess that the merges halved the rate after a rack's loss on 64 servers | Not reproduced. With 32 simulated servers, 2 groups merged, for half a second, and the rate stayed at 0.91 to 0.96 of the remaining servers' ideal. Their backups then copied the whole group, which now waits for the grace period. |

The test of a long stall first allowed a write 6 s of a stall of 8 s. That limit was a guess: the merge needs the slow server's disk, and one seed of four took 6.8 s. It now allows 10 s of 12.

The test of a killed substitute first waited for full redundancy while the slow server stayed slow. On one schedule that server returned as a member, the load wrote 750 MB meanwhile,
and its copies then outlasted the test's 180 s. The test now gives that disk its full speed before the grace period ends, and allows 30 s.
On three later schedules the slow server, at an eighth of the speed, was evicted first. Its own grace period then rightly started the copying, so these tests now use a quarter.

## What stands in the way

**Only a complete member can be the primary.** In the stalling runs, 150 to 216 of 256 groups end with a single one. A server that then becomes slow keeps up to 16 primaries, and a stall of over 3 s blocks them for 3 s and a merge.

A primary without the old data could take new writes. It is not built, because it changes the ordering rules:

- The conflict check is exact if the piece's fence is above all versions that the primary lacks. Other pieces would wait, as today.
- It must first copy the files' registers, since a missing record may have prepared a transaction.
- Such an epoch cannot have the mark `awaits_copy`, which protects against [unmounted disks](bugs/N84-unmounted-disks.md).
- Reads and size queries would still wait for the merge, so a restore right after the checkpoint would pay for it.

A disk that stalls during a restore is not evicted, because only writes measure it. The stalling runs' restores, whose ideal is 5 s, took 2.0 to 5.7 times that.
