# N830: a power loss during a save lost the modification times of all unreported writes

- **Found by:** a review of the fix of [N801](N801-resumed-and-killed-server.md). The note on [N42](N42-modification-time.md) had mentioned the tear, but it had no test and was not listed. Release 0.5.0 saves in the same way.
- **Symptom:** In the simulator, 200 files were written in a manager outage, and the client and all servers lost power a second later, during further writes. Some of those files kept their old time for good, on 4 of 10 seeds with 24 power losses each.
- **Cause:** Each save overwrote the only copy of the notes. A torn frame fails its checksum, and without the file a restart also ignores the log's records. It takes a tear on every member of the group, but they save at the same moment.
- **Fix:** The saves alternate between two files, and have numbers. A restart takes the highest intact one. The log still has all later records, because a snapshot waits for a save.
- **Cost:** A second file of 16 KiB for each shard.
- **Test:** `ModificationTimeTest.SurvivesAPowerLossDuringASave`.
