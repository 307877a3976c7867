# N873: a cluster that is 85% full stayed degraded after slow links and a lost disk (fixed down to about 7% of free space)

- **Found by:** an independent test of the control of slow servers, in 2 of 3 runs. The simulator reproduces it with six servers, whose data takes 83% of their capacity and leaves 6.5% available.
- **Symptom:** Files are overwritten while the servers' links are slowed in turn, one disk is wiped, and servers pause. Afterwards dozens of groups keep one copy, their backfills lack space, and writes time out. Some groups can be unreadable. No byte was wrong.
- **Cause:** A circular wait for space. A holder drops its copy once the members are complete, and their servers' space was taken by such copies. The balancer only supplies the first extra copies. Three older rules made the state permanent:
  1. A full target stayed replaced by a spare, although it had only to catch up on overwrites. The spare's copy then filled the next server.
  2. The epoch that replaced a full target began with its backfill running, because the rule for deferring it looked at the previous members. So the spare copied a page of each group, which nothing ever used.
  3. Every new copy stopped at the last 1/16 of the disk, also one whose completion would have freed another server.
- **Fix:**
  1. While a group lacks a copy, has a backfill that is out of space, and has only healthy targets, no spare replaces a full target in any group. The cluster thus returns to the target table, which had fit.
  2. The deferral looks at the new members.
  3. The 1/16 applies only to a copy that replaces a holder's: some holder does not answer, or has the oldest missing version. That is the case of a dead server, for which the reserve exists.
- **Simulator,** seeds that end healthy:

  | Version | One shard | Two shards |
  |---|--:|--:|
  | Before | 2 of 8 | |
  | Change 2 | 15 of 24 | |
  | Changes 1 and 2 | 14 of 16 | |
  | Also the bytes of held copies count as part of the 1/16 | 24 of 24 | 3 of 16 |
  | Changes 1, 2 and 3 (kept) | 59 of 60; all had their copies | 11 of 12; 12 of 12 with 10% available |

- **Failed attempts:** Change 1 without change 2 kept changing epochs in 1 of 16 seeds. Comparing the live bytes with the source's, less the group's own, did not help two shards, since a shard's capacity follows its data.
- **Rejected:** Change 1 for any blocked backfill. A target whose file system another program has filled would keep itself a member for ever. Dropping a holder whose versions have enough other copies was not needed.
- **Cost:** While a copy is missing in this way, writes to the groups of full servers get `ENOSPC` although a spare might have room. A move or a replaced disk can fill a server completely.
- **What remains:** With under about 7% available, all servers can still run out at once, since each copies all of its groups concurrently. Without a missing copy, full servers keep their extra copies for each other.
- **Tests:** `NearlyFullClusterTest.*`, which fails on 7 of 8 seeds without the fix; `GroupPlannerTest.SpareForAFullTarget*` and `FullTargetReturns*`; `KnownFailureFullSpare*` for the rest.
