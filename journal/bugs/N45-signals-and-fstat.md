# N45: some fatal signals ended no call, and `ldfs_fstat` needed a manager

Found by independent tests of the clients and of the managers.

**Symptom.** `SIGXCPU` left a call waiting. `ldfs_fstat` timed out without a manager.

**Cause.** The mount knew four signals, and the kernel turns only those without a core dump into `SIGKILL`. `ldfs_fstat` had no fallback.

**Fix.** Every pending signal that will end the process counts. `ldfs_fstat` uses the last known attributes after 3 s.

**Open.** A second appender waits for the inode's lock uninterruptibly, before any request: `fuse_dio_lock` calls `inode_lock`, which no signal ends, and takes it for every append. The mount cannot release the lock before the first append's result is known. Under `ldfs run`, appends take no such lock. `test_sigkill_ends_an_append_that_waits_for_another` is expected to fail.

**Cost.** None.

**Tests.** `test_signal_that_dumps_core_ends_a_call`, `test_fstat_works_without_a_manager`.
