# N105: remounted disks did not count for the server quorum

- **Found by:** an independent test of the operator's tools.
- **Symptom:** Servers had started once on unmounted disks. After the remount and a restart of the managers, nothing served, and the remedy `--accept-data-loss` could discard the intact groups.
- **Cause:** The quorum counted only the last registered disk of each server, which was the empty directory. The acceptance of a loss ran before the waiting servers had registered.
- **Fix:** A disk also counts if it has stored a map, so that it was registered before. An acceptance fails for 90 s after a server has asked for admission with a disk of a lost group, unless it has served since.
- **Rejected or failed:** Counting only the disks that a group names as members failed the test with random disk faults: the empty directories had become members. The acceptance first also failed for 5 s after the death of a server that had just started, and 5 s were too short for a slow registration.
- **Cost:** Such a disk, also a forgotten directory below a mount point, counts like an old copy of the registered one.
- **Test:** `ManagerHistoryTest.RemountedDisksCompleteTheQuorum`, `LossIsNotAcceptedWhileAnOriginalDiskRegisters` and `test_random_disk_faults_lose_no_acknowledged_change`.
