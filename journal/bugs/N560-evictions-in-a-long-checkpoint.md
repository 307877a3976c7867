# N560: a long checkpoint evicts live servers, and copies a third of its file

**Found by.** Checkpoints of 480 GB on 64 separate servers, with no fault: 11 to 18 evictions, 100 to 225 excluded links, and 20 to 33% copied meanwhile.
This file covers the evictions and merges. [The balancer's part](../long-checkpoints.md) has its own. [The manual](../../docs/internals/failover.md#bulk-jobs) has the rules.

## Reproduction

Both runs are `ldfs_simulate degradation --racks 8 --list-length 178 --records-per-second 400 --no-restore`, with about 3.4 s of work in flight. Times are over the ideal for the servers' mean speed.
Unless a row says otherwise, they use the balancer from before 130c04ea.

| Name | Further options |
|---|---|
| Recorded | `--servers 32 --writers 78 --seconds 55 --capacity-bytes 170000000 --noise-trace FILE`, with the stolen time and iowait of the real hosts. The disks end 61% full. |
| Generated | `--servers 16 --writers 39 --seconds 25 --slowdowns-per-second 0.15`. It has about four times the real slowdowns and disk stalls for each server. |

Recorded noise gave 1 to 6 evictions, and 10 with 64 servers of half the speed. Generated noise gave the whole collapse.

## Causes

A temporary counter in the leader charged each copied byte and each blocked second of a group to its rule.

| Generated, seeds 1 to 5 | Before | After |
|---|--:|--:|
| MB copied by merges | 394 | 1 |
| MB copied because an eviction outlasted its backoff | 100 | 0 |
| MB copied for other groups of evicted servers, for space, and otherwise | 63 | 0 |
| Seconds for which a group waited for a merge, summed | 3,559 | 5 |

1. **A stall of 0.4 to 0.7 s evicted a server,** although the job had seconds of queued work. Its groups then had one complete member. After 20 s most servers have such groups, so an eviction does not even unblock the job.
2. **An evicted server that had recovered counted as stalled** in each round in which it completed nothing or had 400 ms of queue. It keeps few groups, so that was most rounds. After 3 s its groups merged.
   A merge always involves a relieved, slow server, and took 2 to 11 s on the real hosts. A single blocked group soon stops all ranks.
3. **Links were blamed for a disk.** Their stalls are reported a round earlier than the disk's, so up to 7 links were excluded just before its eviction.
4. **A merge ignored a former substitute.** The gap counted as small because that server had nearly everything, but only targets and members could be chosen. On the real hosts a primary then started with 8 of 318 MiB.

## Each change by itself

| Generated, seeds 1 to 5 | Time | Evictions | Copied, % |
|---|---|---|---|
| Before | 1.74, 3.12, 2.88, 2.35, 2.29 | 5, 19, 18, 13, 9 | 6, 68, 66, 24, 24 |
| Only 1: a bulk job hides faults | 1.39, 1.95, 2.15, 1.60, 1.93 | 0, 3, 1, 0, 1 | 0, 0.1, 0, 0, 0.2 |
| Only 2, with a lag of 3 s under a bulk job | 1.51, 2.13, 2.11, 2.12, 2.18 | 5, 14, 10, 10, 12 | 6, 10, 9, 3, 29 |
| Only 3; excluded links fell from 19 to 9 | 1.75, 2.69, 2.30, 2.34, 2.28 | 6, 14, 10, 14, 11 | 6, 41, 22, 29, 29 |
| Only 4 | 1.61, 2.63, 2.93, 2.68, 2.12 | 5, 17, 16, 11, 11 | 5, 44, 47, 43, 25 |
| All | 1.39, 1.97, 2.15, 1.60, 1.93 | 0, 3, 1, 0, 1 | 0, 0.3, 0, 0, 0.2 |
| All, with the new balancer | 1.38, 1.77, 1.83, 1.44, 1.92 | 0, 3, 1, 0, 1 | 0, 0.3, 0, 0, 0 |

Changes 3 and 4 are within the noise of these runs. They remove wrong decisions that the logs show.

| Recorded, seeds 1 to 5 | Time | Evictions | Links | Copied, % |
|---|---|---|---|---|
| Before | 1.42, 1.47, 1.36, 1.38, 1.38 | 1, 2, 2, 3, 6 | 0, 7, 2, 3, 21 | 0.6, 1.5, 0.9, 0.8, 3.0 |
| All | 1.37, 1.55, 1.28, 1.34, 1.32 | 0 | 0, 3, 0, 0, 0 | 0.2, 0.8, 0.2, 0.6, 0 |
| All, and `--kill --start 0.6` | 1.37, 1.53, 1.29, 1.32, 1.31 | 0 | 0, 6, 0, 0, 0 | 1.2, 3.8, 2.7, 2.8, 3.2 |
| All, with the new balancer | 1.40, 1.62, 1.22, 1.23, 1.21 | 0 | 0 | 0, 0.1, 0, 0.4, 0 |

With the kill, the ideal is 1.3% longer, so those checkpoints took 1.00 to 1.02 times the healthy ones. All copies were restored.
With generated noise and the new balancer they took 1.23, 1.08, 1.01, 1.27 and 1.06 times as long (seeds 1, 4, 6, 7, 9). In the worst, the balancer moved hundreds of roles while the dead server's groups were copied.

## What was tried

| Option | Result |
|---|---|
| Wait as long as the queued bytes last | Not built. On the real hosts the servers see under 0.4 s of the 3.4 s in flight, because most calls wait only for their last records. |
| Act once the job has lost 0.5 s | Short jobs paid for real faults: a slow rack took 1.25 instead of 1.08, and lossy links between racks 1.25 instead of 1.19. So the limit grows with the job's age. |
| That, with no limit on the fault's age | A fault from the job's start has no earlier rate to compare with. Lossy racks took 1.93 instead of 1.24. So it may last a quarter of the job's age. |
| 5% of the age, at most 1.5 s, and stalls of 3 s | Throttled real disks stall for up to 5 s. With such disks added to the recorded noise, 4, 0 and 6 evictions remained, in 1.54, 1.39 and 1.48. The final limits had none, in 1.59, 1.39 and 1.46. |

## The cost, and what is left

- In a long job a real fault is acted on up to 10 s later, and other jobs' small writes wait too. With generated noise, a server that drops to 2% of its speed or loses 25% of its packets was still evicted in all 10 runs, and no other was.
- The first seconds of a job have nearly the old timeouts. All evictions that remain with the new balancer came in the first 10 s.
- Restores are not covered, because only writes measure a backlog.
- The limit on borrowed space starts nearly all remaining copying: 2 to 4% in two of three runs whose disks ended 71 to 75% full.
- `SaturatedCheckpointTest` without a fault evicts a healthy server on about half of its seeds, when a pass ends. Its heartbeat is late, so its work is unknown, or its lag is that of records that have finished. That is not fixed.

**Tests.** `Swarm.NoisyHosts1` and `4` had 5 and 13 evictions before, and allow 1, and 2% copied. `Swarm.NoisyHostsAndAKilledServer` also requires that the copies are restored.
`Swarm.KnownFailureNoisyHosts` shows what is left: 1.7 times the ideal time, with a target of 1.5.
`BulkJobTest`, `StallDetectorTest.LinkIsNotBlamed*`, `EvictedServerHasALastingStallOnlyIfRequestsWaitForIt` and `GroupPlannerTest.MergeStartsFromTheLargestPartEvenOnAFormerSubstitute` cover the rules.
