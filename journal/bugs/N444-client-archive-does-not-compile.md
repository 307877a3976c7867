# N444, N510, N454, N502: the client archive did not compile, and then could not copy a tree

**Found by.** Two independent tests, of the clients and of the product's assumptions.

**Cause.** CI did not build the archive. Two sources needed newer kernel headers; that was already fixed when the reports arrived. `fchmodat` with `AT_SYMLINK_NOFOLLOW` fails before glibc 2.32,
so `get -r` set no mode, and MPI-IO could not mark or repair the file of a shared pointer.

**Fix.** `change_mode_without_following` does what glibc 2.32 does. `scripts/test.sh` builds the archive and runs its tests.

**Test.** `test_archive_writes_and_restores_on_old_glibc`, which now includes `get -r`.
