# K11 to K13: libraries that the preload library does not reach (open)

Recorded by the developers of earlier releases.

- **Symptom.** Without `ldfs run`, with a static MPI or with `RTLD_DEEPBIND`, Open MPI, Fortran runtimes and netCDF report success after failed I/O, and ROMIO rewrites
  gaps. So does a fully static Fortran program whose mount has died. An unknown netCDF and Python's buffered files rewrite neighbouring bytes in any case.
- **Cause.** The kernel returns the error, and the library discards it. A rewritten gap is an ordinary write.
- **Fixed part.** Any netCDF's failed I/O ends a program under `ldfs run` (N46), now tested with a copy whose version is unknown, and at the descriptor limit.
- **Why the rest is open.** None of these was built. A dead mount cannot send a signal. A live one that signalled every caller of a failed call would end programs that handle errors.
  Removing `RTLD_DEEPBIND` in a wrapper of `dlopen` would change which symbols a library gets, on all file systems.
- **Test.** `test_unguarded_library_hides_no_failure` and two cases of `test_library_keeps_another_writers_bytes_in_a_gap`, expected to fail.
