# K21: a guard ends a program for its own failed call (open)

Recorded by the developers of an earlier release.

- **Cause.** A guard recognizes a library by a constant of the calling object. With a static Fortran runtime, netCDF or PnetCDF, that object is the whole executable.
  The fixes of N51, N142 and N144 extended this to lookups and MPI-IO. They stay, because those bugs lost data silently, and this one ends a program with a message after a real failure.
- **Fixed part.** gfortran always passes `O_CLOEXEC`, so an `open` without it returns its error (`test_own_failed_open_of_a_gfortran_program_returns`).
- **Fixed for gfortran with symbols.** After a failure, the guard reads the executable's symbol table. The main program, and a global function whose name does not start with `_gfortran`, get their error (`test_own_failed_call_of_a_fortran_program_returns[unstripped_runtime]`).
  A `static` function stays guarded: the runtime's own have no prefix, and a tail call can return to any of them. So does a program on the mount, whose table could raise `SIGBUS`. flang's runtime can be inlined into the program by link-time optimization, and netCDF has no common prefix.
- **Why it is open.** A stripped executable does not say which function belongs to the library, and these libraries have no table of their callers of libc, as HDF5 has (N52).
  A wrong guess in the other direction would lose data.
- **Test.** `test_own_failed_call_of_a_fortran_program_returns[static_runtime]`, expected to fail.
