# N1: an outdated manager was accepted

- **Found by:** an independent test of the operator's tools.
- **Symptom:** If an outdated or empty server started first, acknowledged writes read back as old bytes.
- **Cause:** The rollback check compared map revisions with whichever servers answered, and outdated data raised its own revision at each start.
- **Fix:** Each restart of all managers ends a run at fixed revisions. The next run starts only if a server quorum has no change that the data lacks, and serves only after that quorum has stored its ballot. Servers then refuse other ballots, and map entries of other runs from their peers. See [the design](../../docs/internals/managers.md#which-data-is-current).
- **Rejected or failed:** All on paper. Without the read before the proposal, outdated data marks an outdated server, which then vetoes the current data. Without ordered ballots, two copies can each take `replicas` servers and both acknowledge changes. A majority of servers is not enough, since two of five may hold a change.
- **Cost:** After a restart of all managers, absent or emptied disks in `replicas` failure domains block the namespace until one returns or is removed. The disk, placement and `state.json` formats rise to 3.
- **Test:** `ManagerHistoryTest.OutdatedAndEmptyServersAdmitNoOutdatedManager`, and `test_random_disk_faults_lose_no_acknowledged_change`.
