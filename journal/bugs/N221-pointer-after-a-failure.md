# N221: A repeated `MPI_File_read` returned the next bytes

Found by reading, in the search for bugs like N219.

- **Cause.** A call advances the individual file pointer before its I/O. So the repetition of a failed call used the following offset.
- **Fix.** After a blocking call has failed with the pointer advanced, calls that use that pointer fail until any `MPI_File_seek` or `MPI_File_set_view`.
- **Rejected.** Restoring the pointer would give wrong offsets to a program that skips the failed record, or seeks back itself.
- **Unchanged.** Nonblocking calls and the shared pointer: later calls may have their offsets before the failure, so no program can expect a repetition to get the same one.
- **Cost.** A program that skips the failed record must seek.
- **Test.** `test_failures_and_renames[pointer_after_failure]` in tests/system/test_mpi_io.py.
