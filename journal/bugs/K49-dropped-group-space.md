# K49: A restart ended the compaction after a rebalancing

- **Found by:** the design of that compaction; see [space-after-rebalancing.md](../space-after-rebalancing.md)
- **Symptom:** After a restart, the garbage of a group that had moved stayed in `used` until the ordinary thresholds applied.
- **Cause:** The snapshot did not record that a group was dropped.
- **Fix:** `StoreSnapshot::has_dropped_group`. A snapshot of an earlier version is read with `false`.
- **Rejected:** Setting it at each start would copy much of a disk after each restart.
- **Cost:** One more snapshot at the end of that compaction.
- **Test:** `SpaceTest.SpaceOfDroppedGroupIsReclaimedAfterARestart`
