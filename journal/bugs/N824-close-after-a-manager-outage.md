# N824: after an `fsync` in a manager outage, no `close` counts a missed write

**Found by.** An independent test of the fixes of modification times: 10 or 11 of 20 files kept an explicit time, and none without the `fsync`. Release 0.5.0 has the fault too.

**Cause.** The write is one that the servers' reports miss ([N630](N630-write-after-the-close-of-another-node.md)). `FileSystem::try_update_modification_time` counted it as marked after `ETIMEDOUT` too, and left it to those reports.

**Fix.** Only a confirmed update marks the writes, so the next `fsync` or `close` repeats it. The request has the age of the last write, so a repetition replaces no later time. If the last `close` also falls into the outage, the case is N630 itself.

**Cost.** In an outage, each `fsync` or `close` of a written file waits for the managers (0.1 s, and 3 s once in 30 s), and not only the first after a write.

**Test.** `test_close_after_a_manager_outage_counts_a_write_after_a_remote_time_change`.
