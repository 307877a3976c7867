# Holding the rate of a long checkpoint

## The question

On 64 separate servers a checkpoint starts at about 1.5 times the limit, and slows down to 2.4 or 3.1 times (N560). Which rule causes that: the evictions, the link exclusions, the balancer, its limit on borrowed space, or the grants?
What does the traffic model sustain when it runs equally long? One machine cannot tell: its processes share cores and a disk, and the simulator has only a guess of real hosts' stalls.
The effect depends on the worst of many hosts, so the smallest cluster that answers it has the target's 64 servers, and 64 clients to saturate them.
The last question is whether the full 2 TB, which need 235 such servers for their space, now finish, and at which rate.

The runs used three sets of 131 virtual machines and one of 398. [N560](bugs/N560-evictions-in-a-long-checkpoint.md) covers the evictions and merges, and [the manual](../docs/internals/slow-servers.md) has the resulting rules.

## What the real hosts showed

4,000 ranks wrote 480 GB in lists of 178. A temporary trace in the leader recorded each server in each round. "Before" is 75c2ef83. One run each:

| First set of hosts; the limit was 38.7 s, from 40 s of bare messages | Seconds | Evictions |
|---|--:|--:|
| Before | 62.5 | 0 |
| Without evictions, and with eight times the limit on borrowed space | 68.0 | 0 |
| The same, and grants [name their congested groups](experiments/congested-groups.patch) | 68.3 | 0 |
| Without any control; scaled from 300 GB | 146 | 0 |

1. **The balancer took 5 to 12 s to notice a slowdown.** Somewhere in the cluster, a server dropped to a quarter of its speed every 5 to 10 s. One kept its estimate of 516 MiB/s for 10 s, while it worked at 170 with 40 times the median delay.
   A queue had to last five times as long as those that had ended by themselves, and each slowdown that ended raised that bar. The ranks have only 3.4 s of work in flight.
2. **On the other sets, a third of the disks were throttled after about 10 GB.** They stalled for 0.4 to 8 s, or wrote 25 to 200 MiB/s. A plain `O_DIRECT` writer at 320 MiB/s showed the same. The limit stores nothing, so it does not pay for that.
3. **Each substitution fixes a group on its primary.** After a minute, 55 to 75% of the groups were fixed, and a slow server with 13 of them halved the job's rate for 20 s.
4. **The limit on borrowed space** starts the remaining copying, once the disks are about 75% full. That was measured in the simulator.

## Designs, in the queueing model

The model of `tests/unit/control` got lists, and replayed the recorded stolen time. It has its dips in the same seconds as the real runs. Figures are the mean rate over the ideal.

| Five traces of stolen time | Rate | Fixed groups, of 1,024 |
|---|--:|--:|
| No control | 0.38 | 0 |
| Before | 0.75 | 283-649 |
| A server that is behind gets its recent mean rate as its capacity at once | 0.79 | 827-988 |
| Also 10 s instead of 3 s to work off a backlog, and a choice of the primary with the fewest fixed groups for its speed | 0.84 | 683-990 |
| Also a substitution only at 1.2 times the share | 0.88 | 378-856 |
| The same at 1.4; at 1.7 times | 0.83; 0.75 | 242-678; 148-398 |

So a fast reaction gives 0.92 to 0.95 only until no group can move any more. A fixed margin of 1.2 cost synchronous writers on unequal servers a tenth, so the margin grows with the primary's fixed groups instead.
On four traces with noise in each round, two of them with the disk stalls, the kept estimator and mover have 0.92, 0.89, 0.67 and 0.72. Before, they had 0.78, 0.71, 0.45 and 0.52.
[The patch](experiments/backlog-variants.patch) has most variants.

| Tried | Result |
|---|---|
| The mean rate instead of the last second's peak | About the same rate. Equal hosts that stall for a fifth of the time had 3,000 epoch changes instead of under 640. |
| The peak alone | A throttled real disk kept an estimate of 550 MiB/s at a mean of 250, and held up the job for 18 s. So a mean below half of the peak counts. |
| A threshold that grows with the spread of the backlogs | 0.85 to 0.87, and the churn remained. |
| No measurement during a complete stall | 0.78 instead of 0.81. So a disk that hangs for over a second loses most of its roles. |
| Substitution only after 0.5 s or 1 s of lost progress | 0.76 and 0.74 instead of 0.78 |
| A faster return of load to servers that may have recovered | No gain, and two to four times the epoch changes |
| Deleting the rule for equal servers | No loss in the model, but the saturated rolling restart failed on 5 of 88 seeds. With the rule it fails on 1. |
| Counting the backlog of a primary that waits for a slow backup | In a cluster of four, the healthy servers gave their roles to the slow one. A server now needs a queue of its own. |

The old rule for a lasting backlog, its counter for equal servers, and the rule for a queue that does not drain are deleted.

## Borrowed space

`ldfs_simulate degradation` with the recorded noise and 32 servers; time over the ideal, for one or two seeds:

| Limit, of the available space | Ample disks | Disks of 165 MB | Of 140 MB | `ENOSPC` in `CheckpointThatFitsGetsNoEnospc*` |
|---|--:|--:|--:|--:|
| A quarter, with the old balancer | 1.36, 1.27 | | 1.72, 1.56 | |
| A quarter | 1.15, 1.22 | 1.45 | 1.79, 1.52 | |
| A quarter, spread evenly, with direct moves between substitutes (kept) | | | 1.66 | 0 of 88 |
| A third | | | | 1 of 44 |
| Half | | 1.20, with a looser rule for urgent copying | 1.39 | 2 of 28 |

A higher limit is clearly faster on small disks, but a checkpoint that fits must not fail. So it stays at a quarter.

## Releasing fixed groups

The other design that was built lets a relieved target catch up in mid-checkpoint, when its group's primary holds up the job. The other servers are idle then, and the group keeps working, unlike in a merge. On the third set of hosts, one run each:

| | Seconds until 90%; all of the clients | Slowest 2 s before the 90%, MiB/s | Copied |
|---|--:|--:|--:|
| The new balancer and eviction rules alone | 70.5; 73.4 | 2,635 | 0 |
| With the release, limited to 2% | 67.8; 78.2 | 5,108 | 1.9% |
| With lower triggers, limited to 8% | 60.7; 64.5 | 5,800 | 2.4% |

The rate no longer collapses, but single runs on these hosts cannot separate the last two. The triggers now lie between them, with the limit of 2%. The choice of a backup for each record was not built: it needs [a primary without the old bytes](backup-choice.md).

## Results on 64 servers

Commit 2643b43f on the third set, which became noisier during these 22 minutes. **That commit allowed a third of the space to be borrowed;** the final quarter was not run on 64 servers, and is probably slower on these small disks.
No call failed, and all six checkpoints of the new code were restored without a wrong byte.

| | Before | After | Target |
|---|--:|--:|--:|
| 480 GB, s | 85.6, 93.1 between those runs; 71.3, 87.5 earlier | 75.5, 77.8, 81.6 | |
| Over the limit of 63.7 s, measured after the second run | 1.34, 1.46 | 1.19, 1.22, 1.28 | 1.5 |
| Over the limits of 42.1 and 39.8 s, measured 12 and 3 minutes before the first | 1.7-2.3 | 1.8-2.1 | 1.5 |
| With a server killed at 20 s, over the healthy run before it | | 1.00, 1.01, 1.07 | 1.2 |
| Evictions | 10, 10; 18, 8 | 0, 0, 0 | 1 |
| Copied meanwhile, % | 2.6, 2.1; 3.0, 0.2 | 1.8, 1.9, 1.9 | 2 |
| 65,536 ranks open one file and write a record each, s | | 6.7, 4.1, 4.9 | 5 |
| Restore of the 480 GB: median client; last client, s | | 27-36; 51-74 | |

**The target of 1.5 is not shown.** The limit itself changed by 1.6 times within 15 minutes, and only one measurement lies among these runs. Against the old code, the gain is about an eighth. The last client of the first run had lost 55% of its CPU time.

## Where the time goes at full size

Commit c6b5b648, with the quarter: 235 servers with 3 cores, 160 clients with 2, and 3 managers with 4. One run. No call failed. The restore followed `SIGKILL` of all servers and managers, which served after 8 s, and it compared all 42,545,949 records without a wrong byte.

| | Checkpoint of 2 TB | Restore |
|---|--:|--:|
| Time | **253.7 s** | **157.0 s** |
| The limit, from 45 s of bare messages | 78.5 s (24,298 MiB/s) | Not measured |
| Time over the limit | 3.2 | |
| Clients' opens: half; 90%; last | 0.5; 1.1; 3.8 s | 0.8; 1.0; 1.6 s |
| Servers' work | 246.3; 247.1; 251.1 s | 128.8; 130.3; 135.2 s |
| Clients' writes or reads | 245.0; 249.7; 253.3 s | 122.1; 127.4; 157.0 s |
| Clients' closes | 245.3; 250.4; 253.7 s | 122.1; 127.4; 157.0 s |
| One call: median; p99 | 2.8; 16.4 s | 0.86; 7.8 s |
| Servers' cores: in ldfs; system calls and network | 3%; 25% | 3%; 20% |
| Waiting for the disk (which was in use); taken by other guests | 1% (18%); 14% | 1% (13%); 14% |
| Waiting, with requests queued in clients; with none | 5%; 52% | 3%; 59% |
| Clients' cores: computing; sending; taken; waiting | 3%; 14%; 11%; 72% | 3%; 24%; 12%; 60% |
| Evictions; link exclusions; epoch changes | 13; 47; 16,303 | 1; 22; 3,781, nearly all from the restart |
| Copied meanwhile | 122 GB | 69 GB |
| Why the last ones were last | All waited for the same servers | Slower clients. One server had 37% of all backlog, for an unknown reason. |

**At full size nothing was gained.** The run finished, which the last two did not, but [their ratios](where-the-time-goes.md) were 2.3 and 3.3 on other hosts. The rate was 17,400 MiB/s in the second ten seconds, and 8,000 in the next thirty.
The restore is twice as slow as earlier ones, on fewer and smaller hosts. The cause is not known; two thirds of the groups had holders, and those are read from one server only. This run had no trace.

## What stands in the way

1. **A stalled disk stops the job if any group is fixed on it.** With 235 servers the ranks have under 2 s of work in flight, and stalls are four times as frequent as with 64. Copying 2% cannot keep up with that.
2. **The disks are small.** They end over 70% full, where the limit on borrowed space returns roles to slow servers. Production disks hold many checkpoints.
3. **A client that loses half of its CPU time** sends 125 MiB/s, and needs 60 s for its part of 480 GB. The limit adds up all clients' rates, and so ignores that.

The remedy for 1 is still a primary without the old bytes. Reading the write path shows what it needs:

- The substitute may order a plain write whose fence is above all versions that it lacks, and which has no conflict. All other requests wait for the merge.
- It must first copy the files' registers, which tell of prepared transactions and encodings, and must reload the truncate marker once it is complete.
- The leader must clear `awaits_copy` for it, and the balancer needs assignments with two substitutes.

That changes the ordering rules, so it needs its own model, and was not attempted.

## Known gaps

- With a `failure_timeout` of over 2 s, a job's lost time is remembered for less than its limit, so a slow server is evicted only by the limit on the fault's age.
- The model's seeds differ by about 0.03, so smaller differences above are noise.
