# N292: a holder whose backfill had failed with ENOSPC never became a spare again

- **Found by:** an independent test of the placement fixes. It is a regression of the second fix of N248.
- **Symptom:** A server died, its copies did not fit, and files were deleted until they did. Up to 16 of 64 groups kept one copy until a holder with space was restarted. No data was lost.
- **Cause:** Only a new backfill cleared the report of the failure, and that report kept the holder from getting one.
- **Fix:** A holder stops reporting the failure while its shard has 1/64 of its capacity more free than it had then.
- **Rejected:** Clearing it when the backfill ends. The manager sees only the disk's total, so it would choose a nearly full shard again and again.
  A margin of 1/16 left 22 groups short of a copy in one of two runs of the original case.
- **What remains:** The original case ended with health `ok` in 4 of 5 runs. In the other, 30 groups were short of a copy 30 s after the deletion, and the holder had no more free space than before it.
  Restarting that holder restored them. The cause is not established, and `GroupPlannerTest.KnownFailureHolder*` shows only the plan for such a holder.
- **Cost:** A retry that fails again costs epoch changes and a partial copy.
- **Test:** `ClusterSpaceTest.HolderBecomesASpareAgainAfterATruncateFreesSpace`.
