# K81: One early fault trial ended with a lost group

- **Found by:** the [fault driver](../fault-driver.md), after one rolled-back disk and two overlapping crashes
- **Probable cause:** An epoch whose records came from two copies was never marked complete. That trial was not confirmed to be this case.
- **Fix:** That cause was fixed at the time, and no recurrence is recorded.
- **Test:** `ReplicationTest.R6_OneEpochIsMergedFromTwoCopies` has two overlapping crashes and an emptied disk.
