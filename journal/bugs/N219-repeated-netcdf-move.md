# N219: Serial netCDF moved a file's data twice, and the program exited with 0

Found by an independent test of the clients and connectors, also in 0.3.0. A read timed out while a new attribute moved the data, and up to 1.5 of 8 million values were shifted.

- **Cause.** The dataset stays in define mode, so the next `nc_enddef` or `nc_close` starts the move again. netCDF4-python ignores the first error. Our buffer kept only write errors.
- **Fix.** From the first move to the sync that ends `nc_enddef`, a failed read is permanent too. Other reads can still be repeated.
- **Cost.** The program gets an error, but the file stays partly moved: netCDF moves it in place, so a crash does the same on any file system.
  Waiting for the cluster instead would make the call's time unbounded.
- **Elsewhere.** The same search found N220 and N221.
- **Test.** `test_repeated_netcdf_call_gives_the_right_result_or_an_error[nc3-redefine-pread64]` in tests/system/test_repeated_calls.py.
  `test_failed_netcdf_redefinition_keeps_the_values` shows the partly moved file, and is expected to fail.
