# K49: A restart ends the compaction after a rebalancing (open)

- **Found by:** the design of that compaction; see [space-after-rebalancing.md](space-after-rebalancing.md)
- **Symptom:** After a restart, the garbage of a group that has moved stays in `used` until the ordinary thresholds
  apply. No write fails for it, because a shortage lowers those thresholds.
- **Cause:** `Compactor::has_dropped_group_` is not in the snapshot.
- **Not fixed:** Setting it at each start would copy much of a disk after each restart. A field in the snapshot was not
  tried.
- **Tests:** `SpaceTest.KnownFailureSpaceOfDroppedGroupStaysUsedAfterARestart`
