# N279: netCDF4-python erased a file that it opened for appending

Found by an independent test of the clients and connectors, also in 0.3.0. After a manager outage of one to two timeouts, `Dataset(path, "a")` had lost all variables, and the program exited with 0.

- **Cause.** The binding creates the file unless `os.path.exists` is true, and that is false after any error. The `stat` comes from Python itself, which has no guard.
- **Fix.** The preload library remembers each thread's latest failed `stat`. If a mount failed it, the next `nc_create` or `nc_create_par` of that path with `NC_CLOBBER` returns the error. So do `nc__create`, `nc__create_mp` and `nc_create_par_fortran`. A later answer for the path, or its `unlink`, clears it.
- **Rejected.** Ending Python after a failed `stat`: programs handle that error. An expiry of the error: a process can be stopped between its two calls.
- **Cost.** An intended `nc_create` also fails once if the last `stat` of its path failed. `nc_create_par` fails only on the rank with that `stat`, so the others wait until it ends.
- **First attempt.** An independent check found that it missed `parallel=True`, and needlessly failed `NC_NOCLOBBER`.
- **Limit (K11 to K13).** It needs `ldfs run` and a shared netCDF. `nccreate` of the version 2 API is guarded only through its call of `nc_create`, so not with `-Bsymbolic-functions`.
- **Test.** `test_netcdf_does_not_replace_a_file_after_a_failed_existence_test`, `test_unlink_clears_a_failed_existence_test` and `test_failed_existence_test_stops_only_a_clobbering_netcdf_create` in tests/system/libraries/test_library_failures.py. The expected failure `test_unguarded_netcdf_keeps_a_file_after_a_failed_existence_test` shows the limit.
