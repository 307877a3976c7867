# N184: status blamed the servers' disks after an unused recovery

- **Found by:** an independent test of the operator's tools.
- **Symptom:** Managers on their previous data waited for servers that were running, and status offered only `--accept-data-loss`.
- **Cause:** A server that had not registered yet sent the positions of its start. The recovery had changed them since.
- **Fix:** It reads them for each request.
- **Rejected or failed:** None.
- **Cost:** None.
- **Test:** `ManagerHistoryTest.UnregisteredServersReportAnUnusedRecovery`.
