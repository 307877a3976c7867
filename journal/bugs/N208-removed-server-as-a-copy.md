# N208: `server remove` counted a removed server as a copy

- **Found by:** an independent check of the managers' fixes.
- **Symptom:** A removed server was started again. The last other server could then be removed without `--accept-data-loss`, and all groups were lost once the first stopped.
- **Cause:** The check for a sole copy ignored the servers' modes.
- **Fix:** It skips removed servers.
- **Rejected or failed:** None.
- **Cost:** None.
- **Test:** `CopyCountTest.RunningRemovedServerIsNoCopy`.
