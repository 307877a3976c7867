# N66: A lowered `capacity` left an empty server full

- **Found by:** an independent test of the storage
- **Symptom:** After a change from 4 GiB to 32 MiB, every write got `ENOSPC`.
- **Cause:** Recovery resumed two index segments of the old size, and compaction skips open ones.
- **Fix:** A segment that is larger than the present size stays sealed.
- **Cost:** None.
- **Tests:** `FullFileSystemTest.LoweredCapacityIsUsable`
