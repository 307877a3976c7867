# N279: netCDF4-python erased a file that it opened for appending

Found by an independent test of the clients and connectors, also in 0.3.0. After a manager outage of one to two timeouts, `Dataset(path, "a")` had lost all variables, and the program exited with 0.

- **Cause.** The binding creates the file unless `os.path.exists` is true, and that is false after any error. The `stat` comes from Python itself, which has no guard.
- **Fix.** The preload library remembers each thread's latest failed `stat`. If a mount failed it, the next `nc_create` of that path returns the error. A later answer for the path clears it.
- **Rejected.** Ending Python after a failed `stat`: programs handle that error.
- **Cost.** An intended `nc_create` also fails once if the last `stat` of its path failed.
- **Limit (K11 to K13).** It needs `ldfs run` and a shared netCDF.
- **Test.** `test_netcdf_does_not_replace_a_file_after_a_failed_existence_test` in tests/system/test_library_failures.py.
