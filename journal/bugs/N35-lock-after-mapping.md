# N35: two nodes held one exclusive lock after a mapping

Found by an independent test of the managers.

**Symptom.** After `F_OFD_SETLK`, `mmap` and `close`, the `munmap` released the lock of a later description.

**Cause.** The mapping keeps the mount's description, but the kernel frees its own. That address is the lock owner, and the next open got it again.

**Fix.** When the kernel releases such a description, its owners get a new generation. A separate description for the mapping was rejected: the locks would end at `close`, earlier than on a local file system.

**Cost.** None.

**Tests.** `test_lock_of_a_mapped_description_excludes_later_descriptions`.
