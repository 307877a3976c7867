# N7: a recovery deleted the files of unmounted disks

- **Found by:** an independent test of the operator's tools.
- **Symptom:** With two of four servers on empty directories, 12 of 60 files were gone.
- **Cause:** The recovery compared only the names of servers.
- **Fix:** A disk without a map that is not the one in the namespace copy, or that is not the one in the group entries, counts as absent. If `replicas` failure domains are absent, the recovery fails and names the servers.
- **Rejected or failed:** Counting every disk without a map as absent refused a simulated server that lost power during its registration.
- **Cost:** Such disks need `--without-server` if they are really lost.
- **Test:** `ManagerHistoryTest.RecoveryCountsAnEmptyDiskAsAbsent`.
