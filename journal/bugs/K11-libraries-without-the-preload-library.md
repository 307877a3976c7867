# K11 to K13: libraries that the preload library does not reach (open)

Recorded with earlier releases.

- **Symptom.** Without `ldfs run`, with a static MPI or with `RTLD_DEEPBIND`, Open MPI, Fortran runtimes and netCDF report success after failed I/O, and ROMIO rewrites
  gaps. So does a fully static Fortran program whose mount has died. An unknown netCDF and Python's buffered files rewrite neighbouring bytes in any case.
- **Cause.** The kernel returns the error, and the library discards it. A rewritten gap is an ordinary write.
- **Fixed part.** Any netCDF's failed I/O ends a program under `ldfs run` (N46), now tested with a copy whose version is unknown, and at the descriptor limit.
- **Why the rest is open.** None of these was built. A dead mount cannot send a signal. A live one that signalled every caller of a failed call would end programs that handle errors.
  Removing `RTLD_DEEPBIND` in a wrapper of `dlopen` would change which symbols a library gets, on all file systems.
- **Test.** `test_unguarded_library_hides_no_failure` and two cases of `test_library_keeps_another_writers_bytes_in_a_gap`, expected to fail.

## The refusal of an MPI-IO that ldfs does not replace

An `MPI_Info` overrides the hints that protected a static ROMIO, so the default could overwrite other ranks' bytes. Such ranks are now refused, with the existing opt-out.

| Rank | Who refuses | Why there |
|---|---|---|
| A static MPI in a dynamic program, or a call through `dlsym` | The preload library, by the caller of `open` | It needs no `/proc`, and the program's Fortran and stdio files still work. |
| Fully static | The mount, by its executable | The variables of `ldfs run` no longer exempt it. |
| An MPI library that `RTLD_DEEPBIND` has loaded | The mount, by a marker mapping of the library | Its `open` bypasses the library. The marker exists only if no MPI library preceded the `dlopen`, and the next `dlopen` removes it if none has appeared. |

**Cost.** These programs need the opt-out or a shared MPI. A rank without a shared MPI library searches its executable once, at its first open for writing, and every rank searches a library that makes such an open and imports `ftruncate`.

**Still open.** The last two rows need a caller that `/proc` shows, and all need a launcher's variable. Open MPI's own reads still hide errors, since opens for reading are not refused.

**K12.** `FailedWriteGuard` now also applies to a program with a shared Fortran runtime that has no guard, so gfortran without `ldfs run` no longer writes its buffer over other records.
The names of Intel's, NVIDIA's, AMD's and Cray's runtimes are listed but were not tested. A static runtime without `ldfs run` is not recognized: reading the executable could wait for the failed mount.

**Tests.** `test_bypassed_mpi_io.py`, `test_failed_fortran_write_without_ldfs_run_changes_no_other_record`.
