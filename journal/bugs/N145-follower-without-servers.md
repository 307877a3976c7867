# N145: a follower's broken link delayed changes by 5 s

- **Found by:** an independent check of the managers' fixes.
- **Symptom:** Each new client's first create took 5 s if the first listed manager was a follower that reached too few servers.
- **Cause:** Since [N8](N8-undone-rename.md), a manager holds a change while too few failure domains run. A follower judged that by its own links.
- **Fix:** Only the leader holds the change. A follower sends the client to the next manager at once.
- **Rejected or failed:** Asking the leader would add a round trip.
- **Cost:** None.
- **Test:** `ManagerHistoryTest.FollowerThatReachesNoServerDelaysNoChange`.
