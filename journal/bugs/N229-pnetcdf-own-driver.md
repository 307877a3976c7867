# N229: PnetCDF 1.15 bypassed MPI-IO and its guards

Found by reading its source, in the search for bugs like N219. With 1.15.0, one failed transfer and a repeated `ncmpi_enddef` gave wrong values. With no fault, an independent strided write aborted the job for lack of byte-range locks.

- **Cause.** Its default driver, GIO, makes POSIX calls itself.
- **Fix.** `ldfs run` puts `nc_driver=mpiio` first in `PNETCDF_HINTS`. Older versions ignore it.
- **Rejected.** Wrapping `ncmpi_open` and `ncmpi_create` would limit the hint to mounts, but miss a static PnetCDF.
- **Cost.** Under `ldfs run`, PnetCDF 1.15 uses MPI-IO on other file systems too, as earlier versions do.
- **Test.** `test_run_selects_mpi_io_for_pnetcdf_and_keeps_its_other_hints` in tests/system/test_preload.py checks only the variable, since Debian has 1.12.
  In a separate run with 1.15.0 and the hint, the strided write succeeded, and none of 21 injected failures gave a wrong value or a hang.
