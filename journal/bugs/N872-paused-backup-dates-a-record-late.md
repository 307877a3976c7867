# N872: a write gets `ESTALE` because of an older one that has timed out

**Found by.** An independent check of recorded histories: 6 violations in 129 episodes with 2,453,721 calls, and 3 of 4 directed runs. No acknowledged byte is lost.

**Symptom.** The backup is paused, and the primary forwards a write and is killed. That write times out. Another client starts a write of the same bytes a second later. The backup resumes and becomes the primary, and the second write fails.

**Cause,** by reading. A backup dates a record by its age in the message, counted back from the time at which it reads the message. The wait in its socket is missing, so the old write seems to start at the end of the pause.

**Status.** Open, and not attempted. The primary could state the start on the backup's clock, as clients do for servers.

**Test.** `PausedBackupTest.KnownFailureTimedOutWriteLooksYoungerThanALaterOne`.

**Related leads of the same check.** Five truncates got `ESTALE` for the same client's returned write, after a restart of all nodes on slow links. Two writes of a sole writer got it on a cluster that was 79% full, probably by N610.
