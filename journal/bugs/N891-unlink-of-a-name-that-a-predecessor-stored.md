# N891: after a change of the leader, an unlink timed out on a full cluster

- **Found by:** seed 280 of the swarm
- **Symptom:** A file is created, and all nodes lose power 10 ms after the servers have stored that frame. The journal then has no space. Each unlink of the file deletes it, and times out.
- **Cause:** A leader learns the stored offset from the last frame, and writes the later frames again. Without space that never ends, so their names counted as unstored, and the unlink of such a name is not acknowledged.
- **Fix:** While it lacks space, the leader reads those frames from the files of earlier generations, through their primaries. Each that a group has committed raises the [bound on the stored revision](N874-renamed-file-frees-no-space.md).
- **Rejected:** Raising the stored offset too would leave an empty newer file in front of those frames for good. The leader's own earlier files do not count, because a replay does not read them past the start of its newest one.
- **Cost:** Without space, one read in each older journal file every 2 s.
- **Limit:** If the servers really lack the frame of a name, as after a create that timed out, its unlink still deletes the file and times out. That name may hide an older entry, which a recovery would bring back.
- **Test:** `UnstoredRenameTest.NextLeaderFindsANameThatItsPredecessorHasStored`
