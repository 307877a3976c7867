# N159: health was `ok` before a new leader's first copy of the namespace

- **Found by:** an independent check of the fix of [N139](N139-one-copy-of-the-namespace.md), as a lead from reading the code.
- **Symptom:** After a change of the leader, health was `ok` however many servers had the copy.
- **Cause:** Only a leader that has written a copy knows its holders. A new leader and a follower assumed that there were enough.
- **Fix:** Health is `degraded` until the leader's first copy is complete, and `ldfs status` is `ok` only if a leader has answered. A status request starts that copy, and waits up to 0.5 s for it.
- **Rejected or failed:** None.
- **Cost:** Health is `degraded` for about 8 s for each million files after a change of the leader.
- **Test:** `ManagerHistoryTest.NewLeaderIsNotHealthyBeforeItsFirstCopy`.
