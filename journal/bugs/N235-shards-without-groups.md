# N235: A scrub skipped the shards without groups

- **Found by:** reading the scrub, then the simulator
- **Symptom:** The snapshots of a shard without groups were damaged, and a scrub passed. After a restart and the loss of one other disk, a group of
  another shard had lost all copies. The files of a drained server were never verified either.
- **Cause:** A shard's own files were verified only as a part of a group's scrub. But the loss of any shard counts as the loss of the disk.
- **Fix:** They have their own request, which goes to all shards. `ldfs scrub` sends it to each server that is neither down nor removed, and to each one
  that has scrubbed a group. The periodic scrub verifies them once in each interval. This replaces a guess from the order of the requests.
- **Cost:** One request for each server, and a new message type.
- **Tests:** `EmptyShardTest`, `test_scrub_repairs_a_server_without_groups`
