# N47: a remount or a profiler turned the Fortran and numpy guards off

**Found by** an independent test of the connectors. After `fusermount3 -uz` of a dead mount, gfortran lost 4 of 8 records with exit status 0. With a preloaded wrapper of
`fclose`, `numpy.fromfile` returned a shorter array.

**Cause.** A mount was identified only by `/proc/self/mountinfo`, which omits detached mounts and cannot be opened at the descriptor limit. The numpy guard examined only its direct caller.

**Fix.** A descriptor of an unlisted device is probed with an ioctl, and a path with `statfs`. A disconnected FUSE mount counts as ldfs. Every guard skips preloaded wrappers.

**Rejected.** Remembering devices in the attachment table: stdio never attaches, and `fork` clears the table.

**Cost.** The guards also act on a dead, detached mount of another FUSE file system.

**Test.** `test_library_hides_no_failure`, faults `removed_mount` and `detached_mount`, and cases `profiled-numpy-*`.
