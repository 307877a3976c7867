# The targets for faults, shares and rebuilds, on an idle machine

**Method.** Commit 0365048a, on an otherwise idle virtual machine with 32 AMD EPYC cores: `bench/run_link_scenarios.py --jobs 4 --repeats 3`, beside one `rotation`. The severities were new.
Each figure is the time over its ideal, in the order of the runs. No call failed, and no restore found a wrong byte. The host withheld 7% of the CPU time that the runs used.

| Case | Target | Checkpoint | Restore (target 1.15) |
|---|--:|---|---|
| Healthy; no epoch change in any run | 1.06 | **1.19**, 1.05, 1.03 | 1.03, 1.07, 1.04 |
| A server loses power | 1.15 | **1.21**, 1.05, 1.04 | 1.04, 1.03, 1.03 |
| A rack | 1.2 | 1.05, 1.06, 1.06 | 1.02, 1.09, 1.02 |
| The leading manager | | 1.02, 1.12, 1.03 | 1.03, 1.13, 1.03 |
| A server's link loses 3.5% | 1.25 | 1.04, **1.29**, 1.04 | 1.06, **1.54**, 1.03 |
| 19% | 1.25 | 1.08, **1.34**, 1.05 | 1.05, **1.51**, 1.03 |
| 71% | 1.25 | 1.10, **1.70**, 1.05 | 1.03, 1.08, 1.03 |
| A link between two servers loses 7% | 1.25 | 1.06, **1.41**, 1.14 | 1.05, 1.03, 1.03 |
| 27% | 1.25 | 1.09, 1.08, 1.05 | **1.17**, 1.08, **1.16** |
| All clients' links to one server lose 12% | 1.25 | 1.08, 1.05, 1.05 | 1.04, 1.07, 1.05 |
| 44% | 1.25 | 1.10, 1.11, 1.05 | 1.12, 1.08, **1.23** |
| A server's link at 3% of its speed | 1.25 | 1.05, 1.06, 1.07 | 1.03, 1.04, 1.04 |
| At 37% | 1.25 | 1.06, 1.07, 1.08 | 1.09, 1.06, 1.04 |

The bold checkpoints come in two sets that ran at the same time: the first four clusters, and four adjacent ones of the second pass. That suggests the host, but its CPU time was not recorded for each run.
The restores of 1.16 to 1.23 are not in those sets, and were not analyzed.

| Case | Target | Measured | What limits it |
|---|--:|---|---|
| A rack's rebuild | 1.3 | 1.18, 1.12, 1.12 | |
| A server's rebuild | 1.3 | 1.28, **1.33**, 1.30 | The busiest source sends at 93 to 97% of its link's rate. 32 groups have 12 sources, so some have 3, against an ideal of 32/15. |
| A small job of 180 MB | 1.5 | 1.05, 1.07, 1.34 | |
| Of 23 MB | 1.5 | **1.65, 2.47, 2.54** | The checkpoint's [queues must drain first](fair-shares.md#what-limits-a-small-job). |
| One mount writes 300 MB | 1.5 | **1.55**, 1.49, **1.53** | [One TCP flow](fair-shares.md#what-limits-a-small-job) beside 32 others |
| 60 MB | 1.5 | **2.27, 2.60, 2.48** | Both |

The checkpoints beside those jobs took 1.03 to 1.10. The longer small job took 2.4 to 2.6 on earlier commits. No change aimed at it, and its ratio also falls if its time alone rises, which the scenario does not print.

## Pacing the checkpoint beside a small job

[This patch](experiments/paced-grants.patch) paces the grants to a fraction of the disk's rate while another job is blocked. It ran on 7e142b34 with the [rules for stalling disks](stalling-disks.md), six clusters at once, and the host withheld 22% of the CPU time.

| Fraction | Job of 23 MB | Its checkpoint | Job of 180 MB | Its checkpoint |
|---|---|---|---|---|
| 0.5 | 1.28, 1.41, 1.81 | 1.90, 1.73, 1.38 | 1.34, 0.85, 0.81 | 2.07, 1.86, 1.43 |
| 0.7 | 1.39, 1.66, 2.64 | 1.81, 1.72, 1.33 | 1.70, 1.29, 1.00 | 2.15, 1.63, 1.52 |

It is not adopted. The short job still misses the target in half of the runs, and 8 ranks would slow a whole checkpoint by a third or more.

## A link that answers now and then

`Swarm.DegradationLossyRacks` took 1.251 on one schedule, against its limit of 1.25. One link answered every 600 ms, just before its stall timeout, and its latency of 690 ms counted only in the round of the answer.
It now also counts once the link has stalled again for 200 ms, while the cluster has slowed down. That seed and five others then took 1.18.
