# N148: A failed open() crashed or hung a C program under `ldfs run`

Found by an independent test of the fix of N144, which had caused it. `open` of a FIFO without a reader, on tmpfs, overflowed a 16 KiB stack, or deadlocked in a signal handler that had interrupted `malloc`.

- **Cause.** After an error such as `ENXIO`, the guard resolved the path and read the mount table before it looked at the caller. That takes several `PATH_MAX` buffers and `fopen`.
- **Fix.** `open`, `unlink`, `access` and `stat` first look for a Fortran runtime in the calling object, which allocates nothing.
  Behind a profiler, finding that object needed `dlopen` and `backtrace`, which both allocate. So the library now reads dynamic symbol tables itself, and links the unwinder statically.
- **Rejected.** Calling `backtrace` at startup would load the system's libgcc_s before a program could load a newer one. Searching all objects for a runtime would touch pages on the failed mount.
- **Cost.** Such an error scans the constants of the calling object. C code in an executable with a static Fortran runtime still counts as the runtime's (K21).
- **Test.** `test_failed_open_of_a_c_program_is_signal_safe` and `test_failed_open_ends_a_flang_program_behind_profilers` in tests/system/test_library_failures.py.
