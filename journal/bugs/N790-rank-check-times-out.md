# N790: an outage of 5 s failed an open or unlink with `EIO`

**Found by.** An independent test of the mount's fixes, before their release. The fix of [N449](N449-refused-rank-truncates.md) caused it.

**Symptom.** With paused servers, one thread waited in a page fault and another in `mmap`. A third thread's `open` for writing or `unlink` gave `EIO`, in a program without MPI.

**Cause.** The check for MPI ranks reads `/proc/TID/environ`, which needs the lock that `mmap` holds while it waits for the page. That read had a timeout of 5 s.

**Fix.** The check's reads wait for the mount's timeout and 5 s more, which outlasts the page fault. Repeating the short read was rejected, because each attempt would block another thread of the pool.

**Cost.** Such a call waits for the servers, although it needs only the managers.

**Test.** `test_unlink_waits_for_the_memory_map_of_its_process_in_an_outage`.
