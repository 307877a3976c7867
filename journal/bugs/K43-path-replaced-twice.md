# K43: ESTALE for a path that is replaced twice during a call (open)

**Found by.** The list of documented limits. A system test reproduces it.

**Symptom.** `open` or `stat` gives `ESTALE` for a name that always exists.

**Cause.** The kernel sends the lookup and the open as separate requests. If the file is deleted between them, the mount answers `ESTALE`, and the
kernel repeats both, but only once.

**Not fixed.** No fix was attempted. The open request names an inode and no path, and `do_filp_open` has no second repetition. A lookup does not show the access
mode, so the mount cannot open the file early, and a user credential may not open an unlinked one. Serving the new file under the old inode would mix their
sizes and pages.

**Test.** `test_open_of_a_file_that_is_replaced_repeatedly_succeeds`, for `open` only. It is a race, so it is not strict. Four threads that replaced
the file for 5 s did not show it. Pausing the reader's mount during each replacement showed it within 3 s, in three of three runs.
