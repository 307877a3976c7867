# N110: The shared pointer ended with the job's leases

Found by an independent test of the clients and connectors. After a pause of the mounts, every shared write failed.

- **Cause.** The fix of N49 unlinked the log in the open, so only leases kept it.
- **Fix.** The log has a name from its first use to the close. Each rank holds a descriptor of its directory, so renames do not matter.
  If somebody removes the log, a rank that has not opened it would start a second one and repeat offsets. So the manager records each directory's removed logs, and such a rank fails.
- **Rejected.** A named log from the open on would remain after every killed job, although few use the shared pointer. A message from the log's creator, or a window on
  rank 0, needs progress on other ranks. A lock on the data file would conflict with the program's.
  Refusing to create a removed log again would fail `tar` and `rsync` on the remains of killed jobs.
- **Failed attempts.** An unlinked record of the log's inode number ended with the leases too. It also made each open for writing modify the directory. With one for read-only files,
  beside two ranks that only opened and closed a file 1,500 times, `tar` of its directory failed in 1,390 of 1,443 runs instead of 0 of 853 (one trial each).
- **Cost.** Each rank resolves the directory in the open, and makes one more lookup whenever it looks for the log. A directory that has had logs keeps a key of up to 8 KiB.
- **Open: a removed directory.** `MPI_File_get_position_shared` then fails on a rank without the log, even if none ever existed. In 0.3.0 it returned the last position that the rank knew.
  An attempt restored that for a removed directory. But after a shared write of rank 0, `mv` of the file and `rm -r`, the other ranks then got a stale position with `MPI_SUCCESS`, with all three MPI libraries.
  A rank cannot tell the two cases apart, because the kernel answers lookups in a removed directory itself. So the error stays.
  `test_unused_shared_pointer_outlasts_its_directory` is expected to fail, and `test_failures_and_renames[removed_directory_with_log]` refutes the attempt.
- **Limit.** After 1,024 further removals of logs in the directory, only the next collective call with the pointer, sync or close reports a second log.
  The manager cannot know when the last rank of a job has ended, since a job outlasts its leases. So a complete record would grow by one entry for each close, without bound.
  Failing every query once the record is full would disable the shared pointer in a directory after 1,024 ordinary uses. Neither was built.
- **Test.** `NamespaceTest.DirectoryRemembersItsLatestRemovedPointerLogs`; `test_shared_pointer_outlasts_the_leases`, `test_shared_reads_after_the_removal_of_their_log` and `test_failures_and_renames[removed_pointer_log]` in tests/system/test_mpi_io.py.

## 0.5.0: the record fails safe

The limit above was a wrong answer: an evicted removal looked like a log that never existed. Two of its premises were wrong.

- **A close needs no record.** No rank looks for the log after `MPI_File_close`. Rank 0 now marks the log with a mode before it removes it, which costs one request, only in jobs that have a log.
  So the record holds only removals by other programs.
- **A full record need not fail every query.** A log's number is now the time of its open, and the record evicts the lowest number. A number below all 1,024 counts as removed. That is correct with any clocks.
  A spurious error needs 1,024 logs of later opens to be deleted by hand in that directory while the job runs.

The stored format is the same. In a record of 0.4.0, whose numbers are random, about 100 entries lie below today's time and are replaced.

**Not chosen: create the log in every collective open, and never again.** It needs no record at all. But it adds two requests to each open and close, a file that `tar` sees appear and vanish (the failed attempt above),
and a leftover for each file of a killed job, all for programs that never use the shared pointer.

The removed directory still gives its error. The test is `NamespaceTest.NoRemovedPointerLogIsReportedAsUnremoved`.
