# N143: PnetCDF's `NC_CLOBBER` kept the old file after a failed lookup

Found by an independent test of the library guards, with PnetCDF 1.14.1. Variables that the new run had not written read as the old run's values.

- **Cause.** `ncmpio_create` takes any failure of `lstat` (1.14) or `access` (1.12) for an absent file, and then opens it with `O_CREAT` alone. So `NC_NOCLOBBER` also overwrote an existing file.
- **Fix.** After such a failure in PnetCDF, the thread's next `open` of that path with `O_CREAT` gets the same error, and `ncmpi_create` fails on all ranks. A new lookup of the path clears it.
- **Rejected.** Ending the program, as for Fortran: with a static PnetCDF, the program's own failed lookups would count too.
- **Cost.** `lstat` is wrapped. With a static PnetCDF, the program's own create after its own failed lookup fails once (K21).
- **Test.** `test_pnetcdf_create_reports_a_failed_lookup` and `test_failed_lstat_fails_only_the_next_create_of_pnetcdf` in tests/system/test_library_failures.py.
