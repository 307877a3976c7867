# K21: a guard ends a program for its own failed call (open)

Recorded with an earlier release.

- **Cause.** A guard recognizes a library by a constant of the calling object. With a static Fortran runtime, netCDF or PnetCDF, that object is the whole executable.
  The fixes of N51, N142 and N144 extended this to lookups and MPI-IO. They stay, because those bugs lost data silently, and this one ends a program with a message after a real failure.
- **Fixed part.** gfortran always passes `O_CLOEXEC`, so an `open` without it returns its error (`test_own_failed_open_of_a_gfortran_program_returns`).
- **Failed attempt (N927).** After a failure, the guard read the executable's symbol table, and returned the error to the main program and to global functions without the prefix `_gfortran`. An independent test linked a program with `--wrap=write`, as I/O profilers do. The runtime's writes then came from such a function, and 3 of 3 programs lost a record and exited with 0.
  The change was undone, since any global function can be called by the runtime. `test_failed_fortran_write_through_a_wrapper_ends_the_program` guards against it.
- **Why it is open.** A stripped executable does not say which function belongs to the library, and these libraries have no table of their callers of libc, as HDF5 has (N52).
  A wrong guess in the other direction would lose data.
- **Test.** `test_own_failed_call_of_a_fortran_program_returns[static_runtime]`, expected to fail.
