# N50: `MPI_MODE_DELETE_ON_CLOSE` deleted another file

Found by an independent test of the clients and connectors.

- **Cause.** The path came from a stale `getcwd`.
- **Fix.** `MPI_MODE_DELETE_ON_CLOSE` uses a descriptor of the directory, and compares inodes first. That alone still deleted a file that arrived between the comparison
  and the unlink. So the entry is renamed to `.ldfs-deleted-*`, compared again, and then unlinked or renamed back.
- **Cost.** One descriptor, a rename and two lookups. In that race the other file lacks its name for a moment. A failure between the two steps leaves the hidden name.
- **Test.** `test_failures_and_renames[delete_after_rename]` and `[delete_during_rename]` in tests/system/test_mpi_io.py.
