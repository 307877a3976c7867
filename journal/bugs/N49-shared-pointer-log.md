# N49: Successful shared writes overwrote each other

Found by an independent test of the clients and connectors.

- **Cause.** Each rank created the log by path at its first use.
- **Fix.** `MPI_File_open` opens the log's directory on all ranks. A first version unlinked the log, which caused N109 and N110.
- **Cost.** One descriptor for each directory.
- **Test.** `test_failures_and_renames[shared_pointer_after_rename]` in tests/system/test_mpi_io.py.
