# N832: a recovery lacks the file that an unacknowledged rename has replaced

- **Found by:** a review of the fix of [X1](X1-changes-on-full-file-systems.md).
- **Symptom:** A rename onto an existing file is in progress when the journal runs out of space, and times out. After the loss of all managers' data and a recovery, the source has its old name, and the target is gone.
- **Cause:** Without space, the leader deletes unlinked files before the servers have their frames, since nothing else makes space. That includes the target of a rename.
- **Partial fix:** Renames are deferred before they take effect once the leader knows that space is lacking, which takes 0.8 s or more.
- **Open:** The renames before that. The leader would have to keep a replaced file until its frame is stored, and a later leader must know which unlinked files those are, so their records need a flag. Stopping all deletions after such a rename would leave no way to make space. Neither was built.
- **Test:** `ManagerHistoryTest.KnownFailureRecoveryLosesTheTargetOfAnUnstoredRename`.
