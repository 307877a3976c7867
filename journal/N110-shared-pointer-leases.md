# N110: The shared pointer ended with the job's leases

Found by an independent test of the clients and connectors. After a pause of the mounts, every shared write failed.

- **Cause.** The fix of N49 unlinked the log in the open, so only leases kept it.
- **Fix.** The log has a name from its first use to the close. Each rank holds a descriptor of its directory, so renames do not matter. The unlinked file remains for
  writable files, but only records the log's inode number: a rank that finds another log, or none, fails instead of overwriting records.
- **Rejected.** A named log from the open on would remain after every killed job, although few use the shared pointer. A message from the log's creator, or a window on
  rank 0, needs progress on other ranks. A lock on the data file would conflict with the program's.
- **Cost.** Each rank resolves the directory in the open. If the log is removed, ranks that have not opened it get errors. If it is removed and there is no record
  (a read-only file, or expired leases), only the next collective call with the pointer, sync or close reports that (`test_shared_reads_after_the_removal_of_their_log`, expected to fail).
- **Why that is open.** A rank that finds no log must tell a removed one from one that never existed, without progress on other ranks. Evidence with a name can be removed too, and evidence
  without one ends with the leases. Failing whenever the record has expired would restore the symptom above, which needs no removal.
- **Failed attempt.** A record for read-only files too made that test pass, but each such open then modified the directory. Beside two ranks that only opened and closed a file 1,500 times,
  `tar` of its directory failed in 1,390 of 1,443 runs instead of 0 of 853 (one trial each).
- **Test.** `test_shared_pointer_outlasts_the_leases` and `test_failures_and_renames[removed_pointer_log]` in tests/system/test_mpi_io.py.
