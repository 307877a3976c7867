# N143: PnetCDF's `NC_CLOBBER` keeps the old file after a failed lookup (open)

Found by an independent test of the library guards, with PnetCDF 1.14.1. Variables that the new run had not written read as the old run's values.

- **Probable cause.** It takes a failed `lstat` for an absent file, and skips its unlink.
- **Not tried yet.** Extending the guard of `lookup_interposers.cpp` to `lstat` and to PnetCDF.
- **Test.** None: Debian's PnetCDF, which the tests use, returns an error.
