# N112: After a failed collective call, HDF5 read and overwrote other offsets

Found by an independent test of the clients and connectors. After a failed `H5Dwrite`, `H5Fclose` destroyed 82 values of another dataset. After a failed `H5Dread`,
an independent one succeeded with shifted values.

- **Cause.** HDF5's driver sets a view for a collective call, and restores the default only after success.
- **Fix.** Every failed read or write of HDF5 aborts the job, also a collective one and with one rank. No exit handler runs: MPICH's abort calls `exit`,
  and HDF5's handler would flush through the same view.
- **Rejected.** Restoring the view for HDF5 needs every rank to recognize it, but a rank without metadata joins the call from outside the driver. Refusing I/O until the
  next view only postpones the abort to `H5Fclose`.
- **Cost.** The program cannot handle these errors.
- **Test.** `test_failed_collective_call_of_hdf5_aborts_the_job` in tests/system/test_mpi_io.py.
