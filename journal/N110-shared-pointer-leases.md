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
  `MPI_File_get_position_shared` fails once the directory is removed.
- **Limit.** After 1,024 further removals of logs in the directory, only the next collective call with the pointer, sync or close reports a second log.
- **Test.** `NamespaceTest.DirectoryRemembersItsLatestRemovedPointerLogs`; `test_shared_pointer_outlasts_the_leases`, `test_shared_reads_after_the_removal_of_their_log` and `test_failures_and_renames[removed_pointer_log]` in tests/system/test_mpi_io.py.
