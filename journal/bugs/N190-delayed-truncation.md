# N190: a mapping of a growing file showed zeros, or lost its private changes

Found by an independent test of the clients. The fix of [N44](N44-kernel-limits.md) caused it, by giving readers the sentinel. Release 0.3.0 raises `SIGBUS` under the same load ([N32](N32-stale-cached-size.md)).

**Symptom.** While another node appended, bytes below the size from `fstat` briefly read as zeros, and modified bytes of a private mapping reverted.

**Cause.** After a reply has lowered the cached size, the thread that took it runs `truncate_pagecache` without a lock. If it was delayed, the mount had raised the size again, and it cut pages that were in use.

**Fix.** `stat`, `open`, `lseek` and writes through the kernel wait until such a thread has finished. For an open file, only the mount's own calls lower the sentinel, so their return shows that. For a closed file a lookup does, and its thread's next request shows it.

**Failed attempts.** Waiting only for the own `stat` calls of a mapped file fixed the private changes, but not the zeros. Those also came from `lseek`, from the call that restores the sentinel, or from that lookup. Three runs of 200 s showed 4 events before the last two were covered, and none afterwards.

**What remains.** The wait for a lookup ends after 1 s, and cannot be made exact. `fuse_change_attributes_i` (`fs/fuse/inode.c`) sets the size, releases its lock, and then calls `truncate_pagecache`; nothing reports its end. An `O_PATH` open sends no further request, so a wait without a limit would hang after it, and an error at the limit would fail correct calls. The truncation also locks each page, whose holder can be the request that waits. By their source, older kernels also truncate after a reply that raises the size, as in release 0.3.0; the tested one does not.

**Cost.** Those calls wait for a concurrent `lseek(SEEK_END)` or first page fault. After an `O_PATH` open of a growing file, one of them can wait for 1 s.

**Test.** `test_private_mapping_keeps_its_changes_beside_remote_appends`. What remains has no test. It needs a preemption of over 1 s between two statements of the kernel, and a closed file has no mapping or locked page with which a test could prolong that interval.
