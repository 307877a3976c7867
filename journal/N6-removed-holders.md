# N6: removed servers kept the only copies of the namespace

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A recovery without the removed servers gave an empty file system.
- **Cause:** A holder was replaced only when its process ended, and backfill did not carry the records of files.
- **Fix:** Removed servers hold no copy, and draining ones only while fewer than `replicas` others can. A drain counts the copy as one more group. Each backfill page carries the records of its files. Still open: a backup with several shards keeps them in its first shard, where the backfill of other shards does not look.
- **Rejected or failed:** None.
- **Cost:** A journal sync for each backfill page with new files.
- **Test:** `ManagerHistoryTest.RecoveryNeedsNoRemovedServer` and `RecoveryWithoutACopyFindsBackfilledFiles`.
