# N202: A dynamic C program on the mount got SIGBUS instead of ETIMEDOUT

Found by an independent test of the library guards. In 0.3.0 only failed reads and writes did this; the fix of N144 added `open`, `stat` and `lseek`.

- **Cause.** After the failure, the guards searched all constants of the caller, and so read pages from the unavailable mount.
- **Fix.** For a program on a mount, the preload library searches for all markers at startup. A shared library is searched only if it imports a function that the guarded library needs,
  such as `ftruncate` for Fortran.
- **Cost.** Each start of such a program reads all its code and constants. A program on another file system without a device, such as NFS, makes one `statfs`.
- **Open: a shared library on the mount** that imports `ftruncate`, `unlink`, MPI or Python is still searched after its failed call, and so is a program that is started as an argument of `ld.so`. That can delay or end the program, but loses nothing.
  Searching all libraries at startup would read gigabytes in each rank, and still miss `dlopen`, which cannot be wrapped without changing its search path.
  Searching only resident pages would miss flang's marker, which no healthy run touches, and flang would then delete the file.
  Reading with `process_vm_readv` would avoid the signal, but leave the library unidentified: the guard must then still end the program, or risk that deletion. Those two were not built.
  A prototype of the search at startup passed the test. With Open MPI, HDF5, netCDF and PnetCDF, which have 14 MiB, each start took 46 ms of user time instead of 12 ms (one trial of 10 starts). Every healthy job would pay for it, and the program's own error path can still fault on the failed mount, so it was not kept.
- **Test.** `test_failed_call_returns_to_dynamic_c_code_on_the_mount` (expected to fail for such a library)
  and `test_failed_lookup_ends_a_dynamic_fortran_program_on_the_mount` in tests/system/test_library_failures.py.
