# N793: one failed write of a program with numpy disabled the job's log

**Found by.** An independent test of the mount's fixes, before their release. The narrowing of K12 caused it.

**Symptom.** After a line of a Python step had timed out, the shell's later lines gave `EIO`.

**Cause.** numpy loads libgfortran, so the failure armed `FailedWriteGuard`. That belongs to the file description, which all processes of the job share.

**Fix.** An armed guard refuses only the writes of programs that could have armed it. A program's standard output and standard error do not arm it, since no other writer's records follow there.

**What remains.** Such a program must still repeat a failed write to another file. The mount cannot tell which library has made the call. Before Linux 5.14, `/proc` does not show a descriptor's inode, so its log is guarded too.

**Test.** `test_failed_write_restricts_only_fortran_data_files`.
