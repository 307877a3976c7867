# N80: a process overwrote the next lock holder through another descriptor

Found by an independent test of the core.

**Symptom.** After losing its `fcntl` lock, a process could write through a second descriptor or truncate the path. `fsync` succeeded.

**Cause.** Only the description that took the lock checked it.

**Fix.** The mount records the process of each `fcntl` lock, and runs all changes of that process to the inode under it. `fsync` and `lseek(SEEK_END)` report a lost lock too. The request of `fchmod`, `fchown` or `futimens` names no descriptor, so it depends on all of the node's locks of that file, unless the call is known to use a path. Other seeks and `fstat` change nothing, and send no request or none with a handle.

**Cost.** A read of `/proc` for each change of a file that has such a lock on the node. While a lost lock is not released, `fchmod` of that file also fails for the node's other processes.

**Tests.** `test_lost_fcntl_lock_fails_all_descriptors_of_its_process`.
