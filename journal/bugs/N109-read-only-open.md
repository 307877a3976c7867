# N109: A read-only `MPI_File_open` waited for a writable cluster

Found by an independent test of the clients and connectors. With too few servers for writes, each open took the whole timeout and left a hidden file.

- **Cause.** The fix of N49 created the shared pointer's log in every open.
- **Fix.** The log's first user creates it (N110). An open modifies nothing. The close tries to remove a file whose create has timed out, but that create can take effect later.
- **Test.** `test_read_only_open_modifies_nothing` and `test_writable_open_does_not_wait_for_a_writable_cluster` in tests/system/test_mpi_io.py.
