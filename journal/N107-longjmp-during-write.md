# N107: a write continued after `siglongjmp`

Suspected by an independent test of the clients, and reproduced during this fix.

**Symptom.** Under `ldfs run`, a signal handler left a long `write`. Its transfers kept running, and changed the file after the program's later calls.

**Cause.** Handlers run between the `ioctl` calls of a window, and `longjmp` runs no destructor.

**Fix.** `JumpGuard` registers a cleanup routine that glibc's `longjmp` runs. It waits for the window's transfers, and closes the private descriptor.

**Rejected.** Blocking signals for the whole call: the kernel would not tell the mount of `SIGINT` or `SIGTERM`.

**Cost.** The slot of an abandoned window is not used again.

**Test.** `test_write_ends_when_a_signal_handler_jumps_out_of_it`.
