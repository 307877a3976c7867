# N288: a repeated recovery refused an original disk

- **Found by:** an independent check of the fix of [N257](N257-recovery-on-superseded-disks.md), of which it is a regression.
- **Symptom:** A recovery succeeded while one disk was unmounted. The disk was mounted before any manager started, and another server was lost. The next recovery refused the mounted disk.
- **Cause:** The first recovery wrote the id of the empty directory to the journals, although it had never registered.
- **Fix:** The recovery's record keeps the last registered disk, one revision below the recovered map. That map replaces the entry once the managers run.
- **Rejected:** Keeping the id at the map's revision. The registration of the new disk changes no entry, so the journals would never learn of it, as in N257.
- **Cost:** None.
- **Test:** `ManagerHistoryTest.RepeatedRecoveryAcceptsARemountedDisk`. `DiskThatRegistersAfterARecoverySupersedesTheOriginal` checks that the refusal of N257 remains.
