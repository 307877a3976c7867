# N52: A program's own short read reported its whole count

Found by an independent test of the clients and connectors.

- **Cause.** Any caller in an executable that contains HDF5 counted as HDF5.
- **Fix.** On x86-64, a short read is zero-filled only if a calling function refers to HDF5's `H5FDmpio.c`.
- **Cost.** One scan of the callers' code for each file with such a read.
- **Test.** `test_hdf5_read_past_the_end_of_the_file` in tests/system/test_mpi_io.py.
