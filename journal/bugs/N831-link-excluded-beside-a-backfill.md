# N831: a healthy link counts as stalled when a restore starts during a backfill

- **Found by:** `SubstitutionTest.CopyingAfterARestartYieldsToARestore`, after the fix of [N801](N801-resumed-and-killed-server.md) had changed its schedules. It fails on 5 of 330 seeds before that fix, and on 2 of 80 after it.
- **Symptom:** On seed 2, the first read of the restore takes 0.4 s while the backfill starts, and the leader then avoids one link for 2 s, and moves its groups. No call fails.
- **Cause:** The first reads after a restart write a record. On one server the backfill's reads held up the disk for 0.4 s. Its own record was stored just before that of its primary, so for one round only the link seemed to stall.
  The first guess, that messages wait behind the pages, was wrong: the link answered confirmations throughout.
- **Fix:** A link must also stall 4 times as long as the disks of its two servers have lately, by a maximum that decays by a tenth in each round.
- **What is left:** Of seeds 1 to 200, at least 4 failed before, and seed 75 still does. It was not examined. A server reports its disk's stall only while it has a record of its own to store.
- **Test:** `StallDetectorTest.LinkIsNotBlamedForADiskStallThatHasJustEnded`. Seed 2 of the scenario is no longer a known failure.
