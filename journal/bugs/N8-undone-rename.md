# N8: a recovery undid acknowledged names

- **Found by:** documented limits, reproduced by an independent test of the operator's tools.
- **Symptom:** A recovery or a restored backup undid the rename that published a checkpoint.
- **Cause:** The servers' copy of the namespace was updated every 15 s.
- **Fix:** A create, removal, rename or attribute change is answered once `replicas` failure domains have synced it. The holders store its revision, and so refuse an older backup. On full file systems only a rename waits, since deletions must work.
- **Rejected or failed:** A removal first waited for `replicas` domains too, and `test_open_and_unlink_work_without_servers` failed. It now waits only for the domains that run. An undone removal loses nothing, because the deletion of the data still waits. The other changes first committed and then waited, so a `put` that failed for lack of servers had replaced its destination. They now wait before the commit while too few domains run.
- **Cost:** One batched round trip and sync for each change, not measured. Changes wait for each rewrite of the copy, and, except for removals, while fewer than `replicas` domains run. The time that `close` sets is still copied only every 15 s.
- **Test:** `ManagerHistoryTest.RecoveryKeepsEveryAcknowledgedChange`, `BackupThatLacksOneChangeIsRefused` and `RemovalWorksWithAnyNumberOfServersAndReachesThoseThatRun`.
