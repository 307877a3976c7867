# N100: `cp` to another mount added zeros

Found by an independent test of the clients. The fix of N44 caused it.

**Symptom.** Beside a `stat` of the source, the copy of a file of 5,000 bytes had 65,536.

**Cause.** Between two FUSE mounts, the kernel runs `copy_file_range` as a splice through the page cache. Readers now had the sentinel, and the mount refused only the page reads of `sendfile` and `splice`. So the kernel copied the zeros that pad the last pages.

**Fix.** Page reads of `copy_file_range` fail with `EXDEV`, as between any two file systems.

**Cost.** Callers fall back to `read` and `write`.

**Test.** `test_copy_of_a_growing_file_to_another_mount_has_no_zeros`.
