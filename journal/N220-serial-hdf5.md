# N220: After failed I/O, serial HDF5 returned wrong values or lost data

Found by an independent test of the clients and connectors, also in 0.3.0: netCDF-4 hid a failed read, and a later `nc_rename_var` made the file unreadable.
Failing each system call of small h5py programs showed three more effects. A repeated read returned the values of another offset, a repeated flush
succeeded with other contents, and `File.get` returned `None` for an existing dataset.

- **Cause.** HDF5's buffers are inconsistent after a failure, and its users drop some errors. Only its MPI-IO driver had a guard.
- **Fix.** A failed read, write or truncate of the drivers `sec2` (the default), `log` and `direct` on a mount ends the program. The `stdio` driver is checked when it closes the file.
  The guard identifies the driver's callbacks, so beside a static HDF5 the program's own calls return their errors.
- **Rejected.** A permanent error on the descriptor: the repeated read makes no system call.
- **Cost.** Such a program cannot catch the error, also that of a full cluster.
- **Test.** The cases `nc4-*` in tests/system/test_repeated_calls.py.
