# N801: a server that resumes and then crashes replaces explicit times

- **Found by:** an independent test of the fix of [N460](N460-resumed-server-replaces-times.md). Release 0.5.0 has it too.
- **Symptom:** A paused server resumed, was killed 20 or 100 ms later, and started again. 2 to 7 of 24 explicit times became the current time.
- **Cause:** The server appends its queued records with a late date, and saves their notes at once. It drops them when it learns the new epoch, but the next save waited 250 ms. A restart reports all saved notes, and the log's later records.
- **Partial fix:** A server saves at once when it drops notes. The same test then replaces no time, with either delay.
- **Still open:** A crash between the append and that save. The notes and `ReplayedWrite` would need the group and the version. The end of the epoch alone cannot decide, because a resumed backup's records lie within it: the server must also learn whether it took part in the next epoch.
- **Cost:** Further saves of `unreported-writes` when a server leaves groups with uncommitted records.
- **Test:** `ModificationTimeTest.ResumedAndKilledBackupReplacesNoLaterTime` and `KnownFailureResumedBackupKilledBeforeTheNewMapReplacesALaterTime`.
