# N49: Successful shared writes overwrote each other

Found by an independent test of the clients and connectors.

- **Cause.** Each rank created the log by path at its first use.
- **Fix.** `MPI_File_open` opens the shared pointer's log on all ranks and unlinks it, so renames lose no shared write.
- **Cost.** Each open by several ranks creates and unlinks a file, and takes one more descriptor.
- **Test.** `test_failures_and_renames[shared_pointer_after_rename]` in tests/system/test_mpi_io.py.
