# K21: a guard ends a program for its own failed call (open)

Recorded by the developers of an earlier release.

- **Cause.** A guard recognizes a library by a constant of the calling object. With a static Fortran runtime or netCDF, that object is the whole executable.
- **Why it is open.** A stripped executable does not say which function belongs to the library, and these libraries have no table of their callers of libc, as HDF5 has (N52).
  A wrong guess in the other direction would lose data. No change was tried.
- **Test.** `test_own_failed_call_of_a_fortran_program_returns[static_runtime]`, expected to fail.
