# N80: a process overwrote the next lock holder through another descriptor

Found by an independent test of the core.

**Symptom.** After losing its `fcntl` lock, a process could write through a second descriptor or truncate the path. `fsync` succeeded.

**Cause.** Only the description that took the lock checked it.

**Fix.** The mount records the process of each `fcntl` lock, and runs all changes of that process to the inode under it. `fsync` reports a lost lock. `fchmod` and `lseek` still do not.

**Cost.** A read of `/proc` for each change of a file that has such a lock on the node.

**Tests.** `test_lost_fcntl_lock_fails_all_descriptors_of_its_process`.
