# N831: a healthy link counts as stalled when a restore starts during a backfill

- **Found by:** `SubstitutionTest.CopyingAfterARestartYieldsToARestore`, after the fix of [N801](N801-resumed-and-killed-server.md) had changed its schedules. It fails on 5 of 330 seeds before that fix, and on 2 of 80 after it.
- **Symptom:** On seed 2, the first read of the restore takes 0.4 s while the backfill starts, and the leader then avoids one link for 2 s, and moves its groups. No call fails.
- **State:** Open. The cause was not examined; messages between the members probably wait behind the pages of the backfill.
- **Test:** Seed 2 of that test, which `known_failures.cmake` lists.
