# N287: a recovery removed a replaced server again

- **Found by:** an independent check of the fix of [N257](N257-recovery-on-superseded-disks.md), of which it is a regression.
- **Symptom:** Removed servers started on empty disks and became active. The managers' data was lost within 15 s. After `manager recover` they were `removed`, and their data was moved off.
- **Cause:** The recovery took the mode from the copy of the namespace, but the disk id from the newer entry in the journals, so it saw no new disk.
- **Fix:** A server that the copy lists as removed is active if another disk has registered since.
- **Cost:** None.
- **Test:** `ManagerHistoryTest.RecoveryKeepsAReplacementThatTheCopyListsAsRemoved`.
