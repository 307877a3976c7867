# A mount exited with an error after a plain unmount

**Found by.** Two teardowns of `test_library_hides_no_failure[static_fortran-detached_mount]`, whose logs ended with `read /dev/fuse: Software caused connection abort`.

**Cause.** The mount took only `ENODEV` for the end of its connection. The kernel's `fuse_dev_do_read` returns `ECONNABORTED` instead if the connection ends after it has taken a request, and before it has queued that request for the copy.

**Fix.** Both errors end the mount with status 0.

**Test.** `test_unmount_during_a_read_of_the_device_is_no_failure`, which injects the error.
