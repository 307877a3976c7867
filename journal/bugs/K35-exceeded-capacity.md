# K35: A store that is mostly index can exceed its `capacity` (open)

- **Found by:** the experiment of [index-compaction.md](../index-compaction.md)
- **Symptom:** With scattered records of 16 bytes and pages of 4 extents, the files exceed a capacity of 1 MiB. It was not measured with the default sizes.
- **Cause:** A snapshot writes two copies of each changed page before it frees the old ones, and the reserve covers only new entries.
- **Not fixed:** Only a snapshot frees segments, so one that waited for space below `capacity` would wait for ever.
- **Failed attempt:** A reserve as large as the live index, for its rewrite. Stores that now take 3,100 to 3,500 records became
  full before that, which fails `FragmentedIndexTest.CompactionFreesSpaceForARepairAndEnds`.
- **Test:** `FragmentedIndexTest.KnownFailureFilesExceedTheCapacity`
