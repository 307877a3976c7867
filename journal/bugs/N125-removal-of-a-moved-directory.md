# N125: a racing `rmdir` made a live directory unusable

Suspected by an independent test of the clients, and reproduced during this fix.

**Symptom.** Another node moved a directory and reused its name during an `rmdir`, or a rename onto it. On this node, every call in the moved directory then gave `ENOENT` for as long as a process used it.

**Cause.** The request has only the name. The mount removed the new directory, and the kernel marked the one from its lookup as dead.

**Fix.** The removal names the inode that the kernel has under that name. If that has been moved, it fails with `ESTALE`, and the kernel repeats the call.

**Cost.** One more lookup in such a race.

**Test.** `test_directory_that_is_moved_during_its_removal_stays_usable`.
