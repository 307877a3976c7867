# N54: Sync and close succeeded after a failed shared write

Found by an independent test of the clients and connectors.

- **Cause.** They relied on the data descriptor's error.
- **Fix.** Any failed write call on a writable MPI file fails its sync and close.
- **Cost.** Invalid arguments count too.
- **Test.** `test_failures_and_renames[failed_shared_write]` in tests/system/test_mpi_io.py.
