# N259: `manager recover` failed if every file system was full

- **Found by:** reading the code; then reproduced on the real programs.
- **Symptom:** "no server recorded the recovery", once the journals had used their preallocated space. Without managers, no file could be deleted.
- **Cause:** The recovery needed one append to a journal, so that a further one continues above its inode numbers and revisions.
- **Fix:** The boundary inode goes to the preallocated reserve for deletions. The revision is also read from the history, which is preallocated too.
- **Cost:** None.
- **Test:** `ManagerHistoryTest.RecoveriesOnFullFileSystemsRepeatNoInodeOrRevision`.
