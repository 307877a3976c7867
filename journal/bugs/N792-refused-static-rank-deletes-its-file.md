# N792: the refusal of a rank with a static MPI deleted the previous checkpoint

**Found by.** An independent test of the mount's fixes, before their release. The fix of [K11](K11-libraries-without-the-preload-library.md) caused it.

**Symptom.** Under `ldfs run`, a flang program with a static MPICH got `EPERM` for an `OPEN`, and its runtime then unlinked the file.

**Cause.** The preload library refused only the open. The mount also refuses `unlink` and `truncate`, but admits a process that has the preload library.

**Fix.** The preload library refuses `unlink`, `remove` and `truncate` on a mount for the same callers. That also covers libraries that discard the old file before they open it. A check in the mount was rejected, because it cannot see the callers in other pid namespaces.

**Cost.** Such a rank cannot delete files on a mount with those calls.

**Test.** `test_rank_with_a_static_mpi_io_discards_no_file_on_a_mount`.
