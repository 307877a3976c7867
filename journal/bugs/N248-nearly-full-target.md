# N248: A nearly full server kept a dead server's copies from being restored

- **Found by:** an independent test of the managers' fixes
- **Symptom:** Another program filled the file system of one of six servers, and a second server was killed. 105 s later, 17 to 23 of 96 groups
  had one complete copy, although the cluster was 30% full (3 of 3 runs; 0.3.0 too). No data was lost.
- **Cause:** A server starts no new copy below 1/16 of free space, but the planner replaced it only once it was full, below 1/32 or 16 MiB.
  Between the two, it stayed an incomplete member of the groups whose target it was.
- **Fix:** Such a group gets an extra member: a spare that has space for the copy above its own 1/16.
- **Rejected:** Replacing the nearly full member. The manager cannot tell whether it only has to catch up, which needs no reserve.
- **Simulator:** With 4, 6 or 8 equal servers at 70, 78 or 85%, a server's death and return give the same epoch counts and free space as before.
- **Second fix:** The disk's total free space hid a nearly full shard. With one or two nearly full servers of six, 15 to 31 groups stayed short of a copy in 5 of 16 simulator runs.
  A member now reports a backfill that has failed with `ENOSPC`, and none of 64 runs fails. [N271](N271-spare-in-the-same-rack.md) is a third fix.
- **Third case:** A group has one extra member at most, so two blocked targets of one group left no position for a spare. The second of them now yields its position while a spare has space.
- **Cost:** Writes to these groups go to one more server. A spare may copy needlessly while a nearly full server catches up. A heartbeat has one more byte for each group.
- **Tests:** `ClusterSpaceTest.CopiesOfADeadServerAreRestoredBeside*`, and `GroupPlannerTest.GroupWithTwoNearlyFullTargetsGetsASpare`. The original case ended with health `ok` in 4 of 4 runs of the first fix.
