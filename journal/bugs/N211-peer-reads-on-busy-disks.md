# N211: Peer reads doubled the load of busy disks

- **Found by:** an independent check of the storage fixes
- **Symptom:** On two disks of 8 MiB/s, a restore of 900 MiB read 1,900 MiB, took 119 s and had 341 errors. 0.3.0 took 58 s.
- **Cause:** [N176](N176-slow-bad-sector.md) sent each read that had waited 3 s to an equally busy peer, also if it was only queued.
- **Fix:** A disk read is due once all earlier reads of its shard, or any later one, have completed. Only a client's read that
  waits for a disk read that has been due for 2 s goes to the peers.
- **What remains:** If a shard completes no read for 2 s, its oldest read is still duplicated: until it completes, a slow
  read looks exactly like a hung one. By reading, a second hung read
  is not due until a later read completes. Hung reads no longer hold all slots ([N176](N176-slow-bad-sector.md)).
- **Cost:** A list node for each disk read.
- **Tests:** `SlowSectorTest.LongQueueCausesNoPeerReads`. The original case reads 933 MiB in 59 s, without errors.
  `SlowSectorTest.KnownFailureSlowDiskDuplicatesItsOldestRead` shows the duplicate.
