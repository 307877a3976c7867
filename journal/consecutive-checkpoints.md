# Consecutive checkpoints under random faults

**Question.** Does any of 96 consecutive checkpoints on full disks take over 1.5 times the median?

**Method.** `bench/run_link_scenarios.py rotation`: 16 servers with links of 100 Mbit/s keep four checkpoints of 400 MB, which use 84% of their space. The oldest is deleted as the next starts.
A third of the checkpoints get one of eight faults, at a random time and with a severity from 1 to 100%. Each is restored while its fault lasts, and the next starts once the cluster has settled.
The ideal is 4.1 s, so a fixed delay weighs seven times as much as in a checkpoint of 30 s. The host was busy with other work.

| Run | Median over ideal | Slowest over median | Slowest checkpoints |
|---|--:|--:|---|
| 1 | 1.06 | 1.93 | All clients' links to a server lose 67%: 8.3 s, and 42%: 7.4 s. A rack loses power at the start: 6.2 s. |
| 2, with new faults, at a load of up to 250 | 1.06 | 1.73 | A rack loses power at the start: 7.4 s. All clients' links to a server lose 29%: 6.7 s. The other 94 took at most 1.41 times the median. |

No call failed, and the time did not grow with the number of rounds. The two slowest of run 1 led to the rule for [tests that fail to connect](client-packet-loss.md).
A rack that fails at the start costs 1.33 by its lost links alone. The target is missed; the two slowest of run 2 were not analyzed.

## On an idle machine

Commit 0365048a ran `rotation:restore_interval=24,seed=7`, for about its first half beside four other clusters. A time limit of 875 s ended it after **94 of the 96** checkpoints, so the last four were not restored again.
34 had a fault, and no call failed. The median was 4.30 s.

| Slowest | Seconds | Over the median |
|---|--:|--:|
| A rack loses power at 30% | 7.70 | **1.79** |
| A rack loses power at 7%; at 15% | 5.88; 5.86 | 1.37; 1.36 |
| A link between two servers loses 9% | 5.82 | 1.35 |

So one checkpoint misses the target. The five other losses of a rack took 4.7 to 5.9 s. The logs of the slowest were not kept, and its cause is unknown.

## All 96, alone on the machine

Commit 44cc2197, whose product is that of 0365048a, ran the same command once, with nothing beside it on a virtual machine with 32 AMD EPYC cores. The seed was the same, and so were the faults. All **96** checkpoints finished, in 897 s, with 83% of the space used.
35 had a fault. Those, every 24th and, at the end, the last four were restored. No call failed, and no byte was wrong. The median was 4.29 s, which is 1.06 times the ideal. The host withheld 5% of the CPU time that the run used.

| Slowest | Seconds | Over the median | Seconds in the previous run |
|---|--:|--:|--:|
| A rack loses power at 30% | 6.00 | 1.40 | 7.70 |
| A rack loses power at 7% | 5.89 | 1.37 | 5.88 |
| A server is killed at 95% | 5.80 | 1.35 | |
| The four other losses of a rack | 5.70 to 5.77 | 1.33 to 1.35 | |
| All clients' links to a server lose 58% | 5.57 | 1.30 | |

The other 88 took at most 5.08 s, and the 61 without a fault 4.19 to 4.73 s. The link between two servers that loses 9% took 4.32 s, against 5.82 s before.

This run meets the target of 1.5. The lost links alone make its slowest checkpoint take 5.0 s. By the managers' logs, the leader avoided the rack's four servers about 0.6 s after the fault, and 128 groups had new epochs 0.73 s later.

The code did not change between the two runs, so the 7.70 s of the previous one is not fixed or explained: it did not recur. The other clusters beside it are a possible cause, but one run each does not show that.
