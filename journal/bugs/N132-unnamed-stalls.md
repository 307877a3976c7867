# N132: `ldfs status` names no problem while calls stall

**Found by.** Independent tests of the cluster under network faults and load.

**Symptom.** Calls timed out with health `ok` and no problem, for example on two servers without a link between them.

**Cause.** The status described copies and servers, but nothing that waited.

**Fix.** A client's polls for routes carry its longest waiting request, and heartbeats carry the longest of those. From
3 s on, the status names that group and its members, and likewise the longest wait of a server for a peer or its disk.

**Failed or rejected.** The servers' own waits alone miss a request that never arrives. A wait for a grant is not
reported, since a saturated server causes it too.

**Cost.** 12 bytes in each poll and heartbeat.

**Tests.** `StallReportTest`.
