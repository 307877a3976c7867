# N129: An exhausted disk quota made writes to new files time out

- **Found by:** an independent test of the storage, as a lead from reading the code
- **Symptom:** Once the recovery journal got `EDQUOT`, the first write to a file was never answered, although the store
  had space for it.
- **Cause:** `FileRecorder` and `HistoryFile` took only `ENOSPC` for a full disk.
- **Fix:** `CheckedDisk` turns `EDQUOT` into `ENOSPC` for all its users. The message keeps the cause.
- **Cost:** None.
- **Tests:** `ClusterSpaceTest.ExhaustedQuotaBlocksNoWriteToANewFile`, in the simulator. No real quota was tested.
