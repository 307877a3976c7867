# N820, N821: two faults in the fixes of N793 and N794

**Found by.** An independent test of those fixes.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| N820 | With `2>/dev/null`, a failed write of an unguarded gfortran program changed a record that it never wrote. | The guard exempts standard output and standard error, and recognized them by the inode number alone. `/dev/null` had that of the checkpoint. | The descriptor must also be on a mount of ldfs. | `test_failed_fortran_write_without_ldfs_run_changes_no_other_record[equal_inode]` |
| N821 | After a handled `SIGINT`, `SIGKILL` did not end the lock call of a mapped file in an outage. | The mount stopped polling the caller's signals after the first, and the kernel reports no second one. | It polls until the caller is killed. | `test_sigkill_ends_the_lock_of_a_mapped_file_in_an_outage[after_sigint]` |

**Second fix of N820.** The first compared the descriptor's mount id with the caller's `mountinfo`. A log with the same inode number in another cluster still counted, and a log that was opened in another mount namespace lost its exemption.
Both were reproduced. The mount now compares the device and inode numbers from `statx` of `/proc/TID/fd/N` with its own device, which also works before Linux 5.14. The cases `equal_inode_in_another_cluster` and `log_of_another_namespace` of `test_failed_write_restricts_only_fortran_data_files` show it.
