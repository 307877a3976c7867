# N824: after an `fsync` in a manager outage, no `close` counts a missed write

**Found by.** An independent test of the fixes of modification times: 10 or 11 of 20 files kept an explicit time, and none without the `fsync`. Release 0.5.0 has the fault too.

**Cause.** The write is one that the servers' reports miss ([N630](N630-write-after-the-close-of-another-node.md)). `FileSystem::try_update_modification_time` counts it as marked after `ETIMEDOUT` too, and leaves it to those reports.

**State.** Open; no fix was tried. The write could stay unmarked for the next `fsync` or `close`.

**Test.** `test_close_after_a_manager_outage_counts_a_write_after_a_remote_time_change`, a non-strict expected failure.
