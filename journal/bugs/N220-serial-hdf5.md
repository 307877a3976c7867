# N220: After failed I/O, serial HDF5 returned wrong values or lost data

Found by an independent test of the clients and connectors, also in 0.3.0: netCDF-4 hid a failed read, and a later `nc_rename_var` made the file unreadable.
Failing each system call of small h5py programs showed three more effects. A repeated read returned the values of another offset, a repeated flush
succeeded with other contents, and `File.get` returned `None` for an existing dataset.

- **Cause.** HDF5's buffers are inconsistent after a failure, and its users drop some errors. Only its MPI-IO driver had a guard.
- **Fix.** A failed read, write or truncate of the drivers `sec2` (the default), `log` and `direct` on a mount ends the program. The `stdio` driver is checked when it closes the file.
  The guard identifies the driver's callbacks, so beside a static HDF5 the program's own calls return their errors.
- **Failed attempt.** That left two gaps, which an independent check of the fix found. A virtual dataset read as fill values if a call failed in the open of its source,
  and the `core` driver with write tracking lost the data of a failed flush. So the guard also covers `open` without `O_CREAT`, `fstat`, `lstat` and `flock`, and every function of a shared HDF5.
  A second check found the same fill values with the `stdio` driver, so its `fopen` of an existing file is covered too. A locked source is [N247](N247-locked-virtual-source.md).
  A third found that a failed `fseeko(SEEK_END)` sets no error on the stream, so that call has a guard too.
- **Open (K13).** In a static HDF5, `lstat` and the `core` driver's writes are outside the callbacks (by reading).
- **Rejected.** A permanent error on the descriptor: the repeated read makes no system call.
- **Cost.** Such a program cannot catch the error, also that of a full cluster.
- **Test.** `test_serial_hdf5_hides_no_failed_call` and the cases `nc4-*` in tests/system/test_repeated_calls.py.
