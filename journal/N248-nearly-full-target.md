# N248: A nearly full server keeps a dead server's copies from being restored (open)

- **Found by:** an independent test of the managers' fixes
- **Symptom:** Another program filled the file system of one of six servers, and a second server was killed. 105 s later, 17 to 23 of 96 groups
  had one complete copy, although the cluster was 30% full (3 of 3 runs; 0.3.0 too). No data was lost.
- **Cause:** A server starts no new copy below 1/16 of free space, but the planner replaces it only once it is full, below 1/32 or 16 MiB.
  Between the two, it stays an incomplete member of the groups whose target it is.
- **Test:** `ClusterSpaceTest.KnownFailureNearlyFullTargetBlocksTheCopiesOfADeadServer`
