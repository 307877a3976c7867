# N820, N821: two faults in the fixes of N793 and N794

**Found by.** An independent test of those fixes.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| N820 | With `2>/dev/null`, a failed write of an unguarded gfortran program changed a record that it never wrote. | The guard exempts standard output and standard error, and recognized them by the inode number alone. `/dev/null` had that of the checkpoint. | The descriptor must also be on a mount of ldfs. A log with the same number in another ldfs cluster would still count. | `test_failed_fortran_write_without_ldfs_run_changes_no_other_record[equal_inode]` |
| N821 | After a handled `SIGINT`, `SIGKILL` did not end the lock call of a mapped file in an outage. | The mount stopped polling the caller's signals after the first, and the kernel reports no second one. | It polls until the caller is killed. | `test_sigkill_ends_the_lock_of_a_mapped_file_in_an_outage[after_sigint]` |

**Open, and without a test.** Besides the case of two clusters, a review found that a log which was opened in another mount namespace has a mount id that the caller's `mountinfo` lacks. It then loses its exemption, as before the fix of N793.
Comparing the descriptor's device with the mount's own would end both.
