# N166: A drain was refused although the data fit

- **Found by:** reading the code, after an independent check of the core had doubted some refusals
- **Symptom:** With about a quarter of garbage in each segment, a drain was refused for good, since idle compaction needs 40%.
- **Cause:** The check counted garbage as used, although a backfill that lacks space has it compacted.
- **Fix:** Heartbeats report that garbage, and the check counts it as free.
- **Unchanged:** The margin of [N134](N134-drain-without-room.md), 1/32 of each moved group.
- **Cost:** 8 bytes in each heartbeat.
- **Test:** `ClusterSpaceTest.GarbageDoesNotPreventADrain`
