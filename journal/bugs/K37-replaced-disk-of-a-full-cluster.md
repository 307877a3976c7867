# K37: A replaced disk of a cluster that is over 94% full stays incomplete (open)

- **Found by:** the design of backfill's reserve; see [space-and-credit.md](../space-and-credit.md). The simulator reproduces it.
- **Symptom:** Some groups keep one copy until files are deleted. Health is `degraded`, and status names the blocked backfill.
  Likewise, the moves to an added server do not all end if the cluster stays over about 90% full ([N226](N226-growth-of-a-full-cluster.md)).
- **Cause:** A new copy leaves 1/16 of the disk free, so that the copies of a dead server do not stop all writes.
- **Failed attempt:** Without that reserve the disk completes, but a write gets `ENOSPC` after one of four servers has died
  (`ClusterSpaceTest.BackfillLeavesSpaceForWrites`). A server cannot tell the two cases apart; the map would have to name the replaced disks' groups, which was not built.
- **Tests:** `ClusterSpaceTest.KnownFailureReplacedDiskOfAFullClusterStaysIncomplete`, `FullClusterGrowthTest.KnownFailure*`
