# K57: the balancer converged late, or missed its rate (partly open)

**Found by.** `ldfs_simulate balancing`. After an unrelated change of a message's size, seed 1 had 1.14 late epoch changes a second and server, against a limit of 1.

**Cause.** A server is saturated if its delay is twice the median. A relieved server keeps its queue for seconds, so after the first moves over half of the servers
had one, and the threshold rose from 12 to 117 ms. For 3 s, the servers that had taken the roles were saturated unnoticed. Queues that the rising threshold overtook
also counted as having ended by themselves, which added 2 s. The late moves were no oscillation: nearly all relieved their server for the first time.

**Fix.** The median omits one of the longest delays for each server that has been saturated, up to half of all.

**Attempts.** 24 servers, seconds 6 to 8 of the first checkpoint. The limits are 72 changes and a rate of 0.85.

| Variant | Seeds | Changes: mean, most | Rate: mean, lowest | `control_test` |
|---|---|--:|--:|---|
| Before | 1-12 | 37, 86 | 0.887, 0.820 | Passes |
| A relieved server's queue is not transient | 1-12 | 38, 69 | 0.910, 0.870 | Passes |
| Only a queue that has halved is transient | 1-12 | 33, 74 | 0.897, 0.843 | Fails with drifting speeds |
| Always the lower quartile | 1-12 | 17, 55 | 0.900, 0.877 | Fails on noisy, equal hosts |
| The fix | 1-12 | 17, 40 | 0.907, 0.880 | Passes |
| Before | 13-36 | 39, 70 | 0.891, 0.790 | |
| The fix, chosen before these seeds ran | 13-36 | 16, 47 | 0.916, 0.883 | |

**Cost.** Once half of the servers have been saturated, the threshold is twice the lower quartile, so noisy hosts move somewhat more roles.

**Not changed.** Calls can take 6 s in that run. They reached a server with a tenth of the speed before its roles moved, and a client waits up to 5 s for a former primary.

**Open.** With 12 servers, 3 of 8 seeds still miss a limit, though none the rate. One has 1.4 late changes a second and server. In two, the slow server's queue after the kill
is taken for a broken link, or for one that drops large packets. No call fails.

**Tests.** `CapacityEstimatorTest.QueuesOfSaturatedServersDoNotHideFurtherOnes`, `Swarm.SmallBalancingRun*`, and `Swarm.KnownFailureBalancingOf12Servers` for the rest.
