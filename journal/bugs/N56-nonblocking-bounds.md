# N56: Memory and the time to fail grew with the number of requests

Found by an independent test of the clients and connectors.

- **Cause.** Each request decoded its datatype, and each list had its own timeout.
- **Fix.** Nonblocking MPI-IO requests share a decoded datatype, and queued ones fail after the first I/O error.
- **Cost.** Queued requests fail without an attempt.
- **Test.** `test_failures_and_renames[request_memory]`, `test_queued_requests_share_one_timeout` in tests/system/test_mpi_io.py.
