# K37: A replaced disk of a cluster that is over 94% full stays incomplete (fixed for replaced disks)

- **Found by:** the design of backfill's reserve; see [space-and-credit.md](../space-and-credit.md). The simulator reproduces it.
- **Symptom:** Some groups keep one copy until files are deleted. Health is `degraded`, and status names the blocked backfill.
  Likewise, the moves to an added server do not all end if the cluster stays over about 90% full ([N226](N226-growth-of-a-full-cluster.md)).
- **Cause:** A new copy leaves 1/16 of the disk free, so that the copies of a dead server do not stop all writes.
- **Failed attempt:** Without that reserve the disk completes, but a write gets `ENOSPC` after one of four servers has died
  (`ClusterSpaceTest.BackfillLeavesSpaceForWrites`). A server cannot tell the two cases apart; the map would have to name the replaced disks' groups, which was not built.
- **Fix:** Swarm seed 9211293 hit it at 54% of a tiny disk, whose other reserves are large. A page now names its source's capacity and live bytes, and a copy may use the sixteenth while
  its server is no smaller and holds no more. So no copy makes the fullest server fuller, and a dead server's copies still stop at the reserve. Free bytes would not do for this comparison: they differ by whole segments between equal copies.
- **Second fix:** A copy that replaces no holder's may use the sixteenth; see [N873](N873-nearly-full-cluster-stays-degraded.md). After one server has joined 8 full ones, all moves now end in 16 of 16 seeds, where 4 of 8 did. With 10 full ones, one move still waits in 4 of 20 seeds. With 14, the shares leave some servers full.
- **Tests:** `ClusterSpaceTest.ReplacedDiskOfAFullClusterBecomesComplete`, `FullClusterGrowthTest.MovesEndIfTheClusterStaysNearlyFull` and `KnownFailure*`
