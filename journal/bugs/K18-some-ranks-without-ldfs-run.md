# K18: `MPI_File_open` hangs if only some ranks use `ldfs run` (open)

Recorded by the developers of an earlier release.

- **Cause.** The other ranks are in the MPI library's own open, and never enter our barrier.
- **Failed attempt.** With a nonblocking barrier, Open MPI matched the messages of its own open and aborted.
- **Why it is open.** No MPI call tells such a rank from a slow one, so a timeout would end correct jobs. A rank prints the cause after 10 s.
- **Test.** `test_job_with_only_some_ranks_under_ldfs_run_ends`, expected to fail.
