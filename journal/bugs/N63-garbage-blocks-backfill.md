# N63: Garbage blocked backfill under load

- **Found by:** an independent test of the storage
- **Symptom:** Groups stayed degraded on servers with 17% of live data while a client wrote 80 bytes every 0.3 s.
- **Cause:** Under load, compaction started only below the free space at which backfill stops.
- **Fix:** It starts below an eighth of the capacity, and when an install lacks space. The original case can no longer
  accumulate its garbage.
- **Cost:** More copying under load on disks that are over 87% used.
- **Tests:** `FullFileSystemTest.InstallReclaimsGarbageUnderLoad`
