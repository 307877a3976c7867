# X1: a recovery lacked creates that full file systems had acknowledged

- **Found by:** an independent check of the manual's exceptions against its promises.
- **Symptom:** With the servers' file systems full, a create or `chmod` succeeded. After the loss of all managers, `ldfs manager recover` lacked it. The namespace journal had kept this behaviour.
- **Cause:** Without space for the journal, the leader acknowledged every change but a rename from the managers alone.
- **Fix:** Only removals are acknowledged that way. Other changes still use the servers' preallocated space. Beyond it they fail with `ENOSPC` before they have an effect, and those in progress wait until their timeout.
- **Cost:** No create, link or change of attributes works until space returns, which includes a `chmod` that a removal needs.
- **Second fix:** A recovery could still undo a removal. The servers record each deleted inode in a preallocated file, and a recovery removes the names of such files. So the unlink of a regular file's last name takes effect, and returns once every answering server has that record, or the journal has its frame. All other removals free no space, and fail with `ENOSPC` before they have an effect.
- **Its gap:** An independent test renamed a file onto a name without space, which took effect and timed out, and then unlinked that name. The deletion removed only the file's former name, and the recovery brought the replaced entry back. Now the servers must also have every name of the unlink's path, which the revisions of the entries and of the first unstored frame show, also to a new leader. A rename does not take effect while the lack of space is known. See `RecoveryUndoesNoUnlinkOfANameThatAnUnstoredRenameHasReplaced`, and [N832](N832-unstored-rename-deletes-its-target.md).
- **Its cost:** Only while the journal has no space. An unlink takes 100 ms in the simulator (10 seeds), and up to 5 s for a new file. It times out, although the name is gone, if the file stays open, the preallocated file is used up, the servers lack a name of its path or any snapshot, or the leader changes during the call. Directories, symbolic links and files with several names cannot be removed.
- **Rejected:** Refusing all removals leaves no way to make space. Waiting for the journal would take a timeout for each small file. Applying the deletions of symbolic links in a recovery was built, and failed `DirectoryAndLinkThatWereDeletedAfterTheCacheReturn`: if the journal is lost, a link that a rename has replaced must return.
- **Failed attempt:** Making every open for writing wait until its file's creation is stored. After a recovery on full file systems that is never known, so no file could be truncated. Only opens with `O_CREAT` wait.
- **Tests:** `ManagerHistoryTest.RecoveryHasEachCreateThatFullFileSystemsAcknowledged`. Two tests relied on creates without space, and now use removals for the same checks: `BackupThatLacksAChangeOnFullFileSystemsIsRefused` and `FullServerDoesNotMakeEachChangeWriteASnapshot`. For the second fix, `RecoveryUndoesNoRemovalThatFullFileSystemsAcknowledged`; those two now remove regular files. The latter applies its limit to the filling of the journal and to the removals separately, because these now last 4 s, in which the journal's retries take file numbers too.
