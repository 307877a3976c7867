# N148: A failed open() crashed or hung a C program under `ldfs run`

Found by an independent test of the fix of N144, which had caused it. `open` of a FIFO without a reader, on tmpfs, overflowed a 16 KiB stack, or deadlocked in a signal handler that had interrupted `malloc`.

- **Cause.** After an error such as `ENXIO`, the guard resolved the path and read the mount table before it looked at the caller. That takes several `PATH_MAX` buffers and `fopen`.
- **Fix.** `open`, `unlink`, `access` and `stat` first look for a Fortran runtime in the calling object, which allocates nothing.
- **Cost.** Such an error scans the constants of the calling object.
- **Open.** If a preceding library, such as an I/O profiler, wraps one of these functions, only `backtrace` finds the caller, so the old order remains. So it does for C code in an executable with a static Fortran runtime (K21).
- **Test.** `test_failed_open_of_a_c_program_is_signal_safe` in tests/system/test_library_failures.py. Its cases with a profiler are expected to fail.
