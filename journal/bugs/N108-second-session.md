# N108: A nonblocking call in a second MPI session aborted the job

Found by an independent test of the clients and connectors.

- **Cause.** The fix of N56 cached decoded datatypes under an attribute key, which the last `MPI_Session_finalize` destroys.
- **Fix.** No state is kept in the MPI library. Each call decodes its datatype, and shares the tree of an earlier request if that is equal.
- **Rejected.** A key for each file would leave one attribute on a long-lived datatype for each open.
- **Cost.** Each nonblocking call decodes its datatype, as in 0.3.0.
- **Test.** `test_sessions_model` in tests/system/test_mpi_io.py.
