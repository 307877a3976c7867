# N67: A foreign directory of shards was accepted or changed

- **Found by:** an independent test of the storage
- **Symptom:** A server ignored an unknown version in the top-level `identity`, and formatted a missing shard of another
  server.
- **Cause:** Each shard checked only its own files, concurrently with the writes of the others.
- **Fix:** All identities are checked before the first write. A manager's directory is refused too.
- **Cost:** None.
- **Tests:** `test_server_refuses_directory`
