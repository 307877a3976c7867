# N850: a test's limit on `ESTALE` measured the machine's speed

**Found by.** `test_planned_changes_fail_only_overtaken_writes`, in 2 of 100 runs with 8 to 14 tests at a time on 5 cores. Its limit was 5% of the acknowledged writes, and the runs had 77 of 927 and 82 of 1,328.

**Cause.** A fault of the test. Its clients overlap, so any write that takes over 10 ms can be [overtaken](../../docs/guarantees.md#overlapping-writes). In those runs the median write took 12 to 33 ms.
Each refused write had an overlapping one that was 10 ms or more younger, and the refusals were spread over the whole run instead of following the changes.

In 24 further runs beside 10 busy processes, a second cluster ran the same workload at the same time:

| Cluster | `ESTALE` for each acknowledged write |
|---|---|
| With the drain, the added server and the stop | 1.4 to 5.1% |
| Without any change | 1.7 to 4.3% |
| The difference in one run | -1.9 to 2.5 points |

**Fix.** The test runs that second cluster, and the changes may add less than 5 points to its ratio. On a machine that delays no write, that is the former limit. The second cluster must stay below 25%, three times the highest ratio seen. Every refusal must still be explained by a younger write, now in both clusters.
It passed 100 of 100 runs, with 13 tests at a time on 5 cores. The limit is still statistical: a load that hits only the first cluster can exceed it.

**Rejected.** A higher limit would depend on the load too. Without a limit, only `HandoverTest.*/Light`, which allows no refusal in the simulator, would notice a handover that delays many writes.
