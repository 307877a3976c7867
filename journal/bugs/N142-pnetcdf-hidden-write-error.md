# N142: PnetCDF hid a full cluster, and then destroyed another variable

Found by an independent test of the library guards. `ncmpi_enddef` succeeded although its writes had failed; reads then returned shifted values.

- **Cause.** PnetCDF drops some errors, and goes on with the offsets of a header that it has not stored.
- **Fix.** A failed read or write of PnetCDF aborts the job, as one of HDF5 does (N112).
- **Rejected.** Returning `MPI_ERR_IO` instead of `MPI_ERR_NO_SPACE`: version 1.14.1 reports that on rank 0 only.
- **Cost.** The program cannot handle these errors. With a static PnetCDF, its own failed MPI-IO calls count too (K21).
- **Test.** `test_failed_write_of_pnetcdf_aborts_the_job` in tests/system/test_library_failures.py.
