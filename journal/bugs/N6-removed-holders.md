# N6: removed servers kept the only copies of the namespace

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A recovery without the removed servers gave an empty file system.
- **Cause:** A holder was replaced only when its process ended, and backfill did not carry the records of files.
- **Fix:** Removed servers hold no copy, and draining ones only while fewer than `replicas` others can. A drain counts the copy as one more group. Each backfill page carries the records of its files. A backup keeps a record in the shard of its group.
- **Rejected or failed:** At first a backup kept all records in its first shard, where the backfill of the other shards does not look. The test had one file, and passed.
- **Cost:** A journal sync for each backfill page with new files.
- **Test:** `ManagerHistoryTest.RecoveryNeedsNoRemovedServer` and `RecoveryWithoutACopyFindsBackfilledFiles`.
