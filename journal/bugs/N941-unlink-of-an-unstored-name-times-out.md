# N941: on a full cluster, the unlink of a file whose create is unstored times out (open)

- **Found by:** seed 88030299 of the swarm, in the mode `full_cluster`, on commit 6ba084f6. Five servers have 2.25 MiB each.
- **Symptom:** The final deletion of all files fails, because one unlink times out after 60 s with "the servers have not stored the namespace journal". No other program has filled a file system. No data is lost.
- **Cause,** confirmed by logging the waiting flush: The file's name has revision 52, and the servers have stored the journal up to revision 51. Without space, `JournalWriter::finish_recorded_removals()` acknowledges an unlink only if the stored frames have its whole path.
  The servers had recorded the deletion after 0.2 s, but the journal still found no space. A caller that deletes one file at a time thus waits before it reaches the files that would free some.
- **Again:** Seeds 91001885, 95004400 and 95010399. The same logging shows an unstored create and a recorded deletion in each. Seed 95044080 has the same symptom, and was not examined.
- **Failed attempt:** Acknowledging the unlink although its name is unstored. The create may still be waiting. After the loss of the managers' data its resend then makes the file again, so an acknowledged unlink is undone.
  `ManagerHistoryTest.UnlinkBesideAWaitingCreateIsNotUndoneByARecovery` failed on 8 of 8 seeds with that change. Its name is absent from the stored frames, so a check for that would not help.
  The condition also protects a name whose previous file an unstored change has removed: a recovery would bring back that file. A frame shows only a key's last value, so the unstored frames do not tell whether a name is new.
- **To try:** Give the frames before a waiting unlink a part of the servers' reserve that other frames may not use. That needs a flag in the write and in the credit, and does not help on a full file system.
- **Test:** `ManagerHistoryTest.KnownFailureUnlinkOfAFileWhoseCreateIsUnstoredTimesOut`. It fills the file systems, which gives the same state without a particular schedule.
