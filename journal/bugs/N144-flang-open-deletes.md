# N144: flang deleted a file after a timed-out OPEN

Found by an independent test of the library guards. A read-only `OPEN` with `IOSTAT=` timed out, the manager returned, and the restart file was gone.

- **Cause.** flang 19 unlinks the path after any failed `open`. The guard covered only `access` and `stat`.
- **Fix.** A Fortran runtime's failed `open` on a mount ends the program, unless the error describes the path. That also keeps gfortran from reporting a timeout as `IOSTAT=2`.
- **Cost.** The program cannot handle that error. With a static runtime, its own failed `open` counts too (K21).
- **Test.** `test_failed_open_or_unlink_ends_a_flang_program` in tests/system/test_library_failures.py.
