# K18: `MPI_File_open` hangs if only some ranks use `ldfs run` (open)

Recorded with an earlier release.

- **Cause.** The other ranks are in the MPI library's own open, and never enter our barrier.
- **Failed attempt.** With a nonblocking barrier, Open MPI matched the messages of its own open and aborted.
- **Second attempt.** Each rank could announce itself with `MPI_Publish_name`, and look its neighbour up before the barrier. In a trial in which all 4 ranks published, that lookup missed 4 of 20 names with MPICH and 1 of 20 with Open MPI, since nothing orders it after the publication.
  A later lookup is impossible while the thread is in the blocking barrier.
- **Why it is open.** No MPI call tells such a rank from a slow one, so a timeout would end correct jobs. A rank prints the cause after 10 s.
- **Test.** `test_job_with_only_some_ranks_under_ldfs_run_ends`, expected to fail.
