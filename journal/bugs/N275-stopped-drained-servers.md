# N275 (open): restarted managers wait for drained servers that are stopped

- **Found by:** an independent test of the operator's tools. It is a cost of [N1](N1-outdated-manager.md).
- **Symptom:** Two servers were drained and stopped. After a restart of all managers, nothing served until `ldfs server remove`.
- **Cause:** A server quorum omits only removed servers.
- **Fix:** None. Status names them while the managers still serve, with a remedy that accepts no loss.
- **Rejected:** Omitting draining servers from the quorum. Outdated data shows a server as draining although it has been resumed and has the only copies of later changes. Drained servers also record removals and locks ([N251](N251-removal-beside-drained-servers.md)). Either would let outdated data serve.
- **Test:** `ManagerHistoryTest.KnownFailureRestartWaitsForStoppedDrainedServers`, which also checks the remedy.
