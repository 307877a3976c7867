# N50: `MPI_MODE_DELETE_ON_CLOSE` deleted another file

Found by an independent test of the clients and connectors.

- **Cause.** The path came from a stale `getcwd`.
- **Fix.** `MPI_MODE_DELETE_ON_CLOSE` uses a descriptor of the directory, and compares inodes first.
- **Cost.** One descriptor and lookup. The comparison and the unlink are not atomic.
- **Test.** `test_failures_and_renames[delete_after_rename]` in tests/system/test_mpi_io.py.
