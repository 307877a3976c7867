# N111: `H5Fclose` deadlocked after a failed collective read

Found by an independent test of the clients and connectors.

- **Cause.** The fix of N48 refused the metadata writes of some ranks before the I/O, and only errors of the I/O aborted the job (N53).
- **Fix.** One place examines the result of every read and write call. With N112, the failed read itself aborts.
- **Test.** `test_failed_collective_call_of_hdf5_aborts_the_job` in tests/system/test_mpi_io.py.
