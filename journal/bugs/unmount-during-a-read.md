# A mount exited with an error after a plain unmount

**Found by.** One teardown of `test_library_hides_no_failure[static_fortran-detached_mount]`, whose log ended with `read /dev/fuse: Software caused connection abort`.

**Cause.** The mount took only `ENODEV` for the end of its connection. The kernel can also report that end with `ECONNABORTED`, presumably if it falls into a read that has already taken a request.

**Fix.** Both errors end the mount with status 0.

**Test.** `test_unmount_during_a_read_of_the_device_is_no_failure`, which injects the error. The race itself was seen only once.
