# X8: live servers were declared down on saturated links

**Found by.** `SaturatedCheckpointTest`, in which a write timed out in 3 of 6,000 runs, with the seeds 73, 284 and 402.

**Cause and fix.** Probes and resends filled the queues, and a heartbeat failed after 5 s in any queue. [The health rules](../health-rules.md#why-live-servers-were-declared-down) have the three changes.

**Check.** On commit 75c2ef83, the overwrite passed with each of its four faults and the seeds 1 to 450: 1,800 runs. At the earlier rate, 0.9 of them would have failed, so that alone proves little.
After the fix of [N205](N205-lossy-client-link.md), all ten variants passed with 125 seeds, and their logs were searched for servers that were down for lack of an answer.
Apart from paused servers, there was one in each of 22 runs with a restart. In the three of those that were examined, it was the restarted server, which had not registered yet.

Healthy servers are still evicted in this test, for example in the variant `NoFault` with seed 73. No call failed for that.
