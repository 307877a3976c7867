# N46: serial netCDF reported success after failed writes

**Found by** an independent test of the connectors. With `NC_SHARE` or `NC_DISKLESS|NC_PERSIST`, put, sync and close returned `NC_NOERR` on a full cluster, and the values were lost.

**Cause.** The preload library replaces netCDF's buffer only in the default mode. In the others, netCDF discards the results of its writes and of its close.

**Fix.** A failed `read`, `write`, `fopen` for writing or stream of netCDF's own code on a mount ends the program. The caller is recognized by a constant of the
library, so this does not depend on its version, and also covers the hidden errors of K13.

**Rejected.** Wrapping the library's `ncio` object works only for known versions, and a program that exits without `nc_close` would still exit with 0. Guarding `close` would
have to identify every descriptor before it is closed.

**Cost.** In these modes a program cannot handle the error. A failed read of the format's signature in `nc_open` ends it in every mode. With a static netCDF, the executable's
own calls count as the library's (K21).

**Test.** `test_library_hides_no_failure`, cases `*-netcdf-share-*`, `*-netcdf-diskless-*` and `unknown-netcdf-*`.
