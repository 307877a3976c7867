# N60: `io_uring_submit` blocked the event loop

- **Found by:** an independent test of the storage
- **Symptom:** A full device queue caused failovers, and a hung disk stopped the other disk of its host.
- **Cause:** The kernel sleeps in the submitting thread until the device has a free tag.
- **Fix:** Each ring submits from its own thread. `IOSQE_ASYNC` was rejected without a trial: the kernel's workers
  belong to the submitting thread, which two disks can share. Two related gaps are closed too. A ring retains a lock on
  its directory, for which the next process waits, so that no write of a killed server lands after its successor has
  started (not reproduced). An idle disk gets a write probe, so that one that fails only writes is noticed.
- **Cost:** A thread for each shard and a wakeup for each batch, not measured. An idle shard writes 4 KiB every 5 s.
- **Tests:** `IoRingBlockingTest`, `VerificationTest.IdleDiskThatFailsOnlyWritesIsReported`
