# N251 (open): a recovery undoes a removal that only drained servers saw

- **Found by:** an independent check of [N245](N245-namespace-copy-on-drained-servers.md), whose fix caused it.
- **Symptom:** With both active servers dead and two drained ones running, `ldfs rm` succeeded. After the loss of the manager's data and `manager recover`, the file was listed again.
- **Cause:** A removal is acknowledged once the running holders of the namespace copy have it, and drained servers are no holders. By reading, `reaches_every_quorum` still counts them, which could also matter in a partition and for a first lock.
- **Attempts:** None. N245's fix stays, because its bug could lose an acknowledged create or rename.
- **Test:** `ManagerHistoryTest.KnownFailureRecoveryUndoesARemovalBesideDrainedServers`.
