# N801: a server that resumes and then crashes replaces explicit times

- **Found by:** an independent test of the fix of [N460](N460-resumed-server-replaces-times.md). Release 0.5.0 has it too.
- **Symptom:** A paused server resumed, was killed 20 or 100 ms later, and started again. 2 to 7 of 24 explicit times became the current time.
- **Cause:** The server appends its queued records with a late date, and saves their notes at once. It drops them when it learns the new epoch, but the next save waited 250 ms. A restart reports all saved notes, and the log's later records.
- **Partial fix:** A server saves at once when it drops notes. The same test then replaces no time, with either delay.
- **Second fix:** A crash between the append and that save still replaced the time. The saved notes and `ReplayedWrite` now have the group and epoch of each uncommitted record, and the first map after the restart decides. The server keeps the note if no later writable epoch exists, or if its former process is a member of the last one. Otherwise a member has outlived the epoch and reports the record, so it drops the note. The end index cannot decide, because a resumed backup's records lie within it.
- **Failed attempt:** That rule alone lost updates. If the primary fails, and the backup 1 to 6 ms later, the backup has answered the seal but has not saved the next epoch's start, and a further epoch begins without both. So a note also stays while its group awaits a copy.
- **Still open:** That exception. The resumed server and the backup above then have the same disk and get the same map, and a missed write is the worse error. It needs a further failure before the restart. A save before each answer to a seal would separate most such cases, but delays every failover by a disk write, and a resumed server can answer an outdated seal too. The start time of a record is no substitute for its date, because a backup derives it from the arrival.
- **Cost:** A save when a server leaves a group with uncommitted records, or a group of its own changes with unsaved notes. A commit also makes a save due, which adds one for an isolated write, and none under load. 41 bytes for each file and group with uncommitted records. Four alternating checkpoints of 1 GiB in single records, on a shared disk, gave 264 to 438 MiB/s before and 223 to 385 after (medians 298 and 327), so the noise exceeds any difference.
- **Tests:** `ModificationTimeTest.Resumed*`, `SurvivesAPowerLossOfOneMemberAfterTheOther`, `SurvivesTheLossOfTheBackupBeforeItLearnsOfTheFailover`, and `KnownFailureResumedAndKilledBackupReplacesALaterTimeInAShutdown` for the remainder. The new schedules showed that `FullClusterGrowthTest.KnownFailureMovesWaitIfTheClusterStaysNearlyFull` missed its bug on 1 of 70 seeds before, and on 3 of 60 afterwards; it now repeats its trigger.
