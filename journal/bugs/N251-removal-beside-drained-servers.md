# N251: a recovery undid a removal that only drained servers saw

- **Found by:** an independent check of [N245](N245-namespace-copy-on-drained-servers.md), whose fix caused it.
- **Symptom:** With both active servers dead and two drained ones running, `ldfs rm` succeeded. After the loss of the manager's data and `manager recover`, the file was listed again.
- **Cause:** A removal or first lock is acknowledged once the running holders of the namespace copy have it, and drained servers were no holders. `reaches_every_quorum` still counted them, so old manager data was accepted too.
- **Fix:** Draining servers fill the holders up to `replicas` again. They do not count for a create or rename, for health, or before older copies are deleted, so N245 stays fixed.
- **Rejected:** Counting only active servers in `reaches_every_quorum` does not help while all managers answer, and stops removals and first locks beside one drained server and one dead host. So does waiting for an active server.
- **Cost:** A drained server can get a copy of the namespace, which may be discarded with its disk.
- **Test:** `ManagerHistoryTest.RecoveryKeepsARemovalThatOnlyDrainedServersHave` and `BackupThatLacksARemovalOnDrainedServersIsRefused`. `DrainedServersAcknowledgeNoRenameInProgress` guards N245.
