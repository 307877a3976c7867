# N2: an unused recovery deleted later files

- **Found by:** an independent test of the operator's tools.
- **Symptom:** The result of `manager recover` was accepted after the previous data had served again, and deleted every newer file.
- **Cause:** Its map revision was 65,536 ahead, so it passed every later comparison.
- **Fix:** A recovery is a run of its own, which it stores on the servers. They then refuse the previous data, and any earlier recovery.
- **Rejected or failed:** None.
- **Cost:** The previous data cannot serve after a recovery, even an unused one.
- **Test:** `ManagerHistoryTest.RecoverySupersedesThePreviousDataAndEarlierRecoveries`.
