# N49: Successful shared writes overwrote each other

Found by an independent test of the clients and connectors.

- **Cause.** Each rank created the log by path at its first use.
- **Fix.** `MPI_File_open` opens the log's directory on all ranks, and an unlinked record of the log's inode number. A first version unlinked the log itself, which caused N109 and N110.
- **Cost.** Each open for writing by several ranks creates and unlinks a file, and takes one more descriptor. The files of a directory share another.
- **Test.** `test_failures_and_renames[shared_pointer_after_rename]` in tests/system/test_mpi_io.py.
