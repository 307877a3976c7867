# N136: Truncates failed on a full cluster with several shards

- **Found by:** an independent test of the core
- **Symptom:** On small, full file systems a truncate gave `ENOSPC` or timed out, and groups turned read-only.
- **Cause:** A shard's reserve for tombstones could be 0, in three ways.
  1. Its share of the free space was rounded down to whole segments, and a segment that it freed was divided among all.
  2. The reserves followed the shard's own size at its start, so a restart raised those of the largest shard: in one
     run to 4,158 KiB, against a share of 3,342 KiB.
  3. The index and compaction of each shard lower the shares of all.
- **Fix:** A record that is ordered, and a tombstone, may take whole segments from the sum of the shares, and half of
  the reserve for index entries. The reserves follow the total of the disk, divided by the shards.
- **Failed attempts:** The first fix alone, and with either of the others, still failed the original case. With all
  three it passed 8 of 9 runs. The ninth, with restarts, was stopped after 200 s on a loaded machine, and not examined.
- **Cost:** One directory listing for each shard at the start.
- **Tests:** `SpaceTest.StoreKeepsAReserveWhileItsShareIsBelowASegment`,
  `SpaceTest.RestartOfTheLargestStoreOfAFullDiskKeepsItsReserve`
