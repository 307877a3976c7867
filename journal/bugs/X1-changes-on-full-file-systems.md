# X1: a recovery lacked creates that full file systems had acknowledged

- **Found by:** an independent check of the manual's exceptions against its promises.
- **Symptom:** With the servers' file systems full, a create or `chmod` succeeded. After the loss of all managers, `ldfs manager recover` lacked it. The namespace journal had kept this behaviour.
- **Cause:** Without space for the journal, the leader acknowledged every change but a rename from the managers alone.
- **Fix:** Only removals are acknowledged that way. Other changes still use the servers' preallocated space. Beyond it they fail with `ENOSPC` before they have an effect, and those in progress wait until their timeout.
- **Cost:** No create, link or change of attributes works until space returns, which includes a `chmod` that a removal needs.
- **Open:** A recovery can still undo a removal that the servers had no space for. The file returns only if its data is still whole. Refusing the removal would leave no way to make space, and any preallocated space can run out. `ManagerHistoryTest.KnownFailureRecoveryUndoesARemovalOnFullFileSystems` shows it.
- **Failed attempt:** Making every open for writing wait until its file's creation is stored. After a recovery on full file systems that is never known, so no file could be truncated. Only opens with `O_CREAT` wait.
- **Tests:** `ManagerHistoryTest.RecoveryHasEachCreateThatFullFileSystemsAcknowledged`. Two tests relied on creates without space, and now use removals for the same checks: `BackupThatLacksAChangeOnFullFileSystemsIsRefused` and `FullServerDoesNotMakeEachChangeWriteASnapshot`.
