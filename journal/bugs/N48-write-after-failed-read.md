# N48: PnetCDF 1.14 destroyed a file's data, and all calls succeeded

Found by an independent test of the clients and connectors.

- **Cause.** It discards a read's error and writes the unread buffer.
- **Fix.** After a failed read of a writable MPI file, blocking or not, the rank's writes, sync and close fail until reads have covered its bytes. A first version
  left out nonblocking reads, and repetitions in smaller parts.
- **Cost.** Such programs must reread or reopen. A first version refused nonblocking writes at their start; an existing test showed that the wait must report it.
- **Test.** `test_failures_and_renames[write_after_failed_read]` and `[repetition_of_failed_read]` in tests/system/test_mpi_io.py.
