# N872: a write got `ESTALE` because of an older one that had timed out

**Found by.** An independent check of recorded histories: 6 violations in 129 episodes with 2,453,721 calls, and 3 of 4 directed runs. No acknowledged byte was lost.

**Symptom.** The backup is paused, and the primary forwards a write and is killed. That write times out. Another client starts a write of the same bytes a second later. The backup resumes and becomes the primary, and the second write fails.

**Cause.** A backup dated a record by its age in the message, counted back from the time at which it read the message. The wait in its socket was missing, so the old write seemed to start at the end of the pause.

A late date could not make a delayed write or truncate win. Each rule compares a stored record's date with the caller's own clock, and a later date only refuses more.

**Fix.** Each record has the primary's time of sending. The backup converts it with the fastest earlier message of the connection (`PrimaryClock`). An idle link reports its clock every 3 to 4 s, because the drift of 0.2% would otherwise reach 2 s after 1,000 s.
The primary also echoes the backup's last time, which shows the backup if the primary's clock has stood still.

**Rejected.** A backup can measure its own pause, but not when a message arrived within it. That gives no upper bound on the start.

**Cost.** 16 bytes for each record, 8 for each acknowledgement, and one exchange every 3 to 4 s on an idle replication link. A record's receive time is still that of the read, and it dates a record that 1,024 others have followed.

**Tests.** `PausedBackupTest`, `PrimaryClockTest`.

**Related leads of the same check.** Five truncates got `ESTALE` for the same client's returned write, which is [N881](N881-truncate-refused-by-its-own-write.md). Two writes of a sole writer got it on a cluster that was 79% full, probably by [N610](N610-marker-of-another-file.md).
