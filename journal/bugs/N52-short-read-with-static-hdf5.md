# N52: A program's own short read reported its whole count

Found by an independent test of the clients and connectors.

- **Cause.** Any caller in an executable that contains HDF5 counted as HDF5.
- **Fix.** A short read is zero-filled only if a calling function is a callback in the table of HDF5's driver `mpio`. A first version searched the callers' machine code, which
  worked only on x86-64. This one depends on no instruction set, but has run only there.
- **Cost.** One scan of the caller's program or library for each file with such a read.
- **Test.** `test_hdf5_read_past_the_end_of_the_file` in tests/system/test_mpi_io.py.
