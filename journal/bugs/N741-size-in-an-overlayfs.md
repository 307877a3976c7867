# N741: files in an overlayfs above a mount had the kernel size 0

**Found by.** An independent test of the clients, before the code was released.

**Symptom.** `copy_file_range` found the end of the file at offset 0.

**Cause.** A lookup had stopped querying the size, and overlayfs copies it at the lookup.

**Fix.** The mount of an overlayfs sends `STATFS` for each layer. Once that request has come from another call than `statfs`, or from an unidentified one, all lookups query the size again. Reading `mountinfo` at each lookup would have cost more than the query.

**Cost.** Such a mount's lookups cost what they did in 0.5.0, until the unmount.

**Tests.** `test_overlayfs_knows_the_size_of_a_new_file`.
