# N874: a file that was renamed onto another freed no space on full file systems

- **Found by:** an independent review of the fix of [N832](N832-unstored-rename-deletes-its-target.md). The simulator reproduces it.
- **Symptom:** The servers' file systems are full, and the journal needs a snapshot. The unlink of a file that was once renamed onto an existing name timed out, and freed nothing. The unlink of any other file freed its space, but timed out too.
- **Cause:** The stored offset of the journal becomes unknown after a takeover whose replay is not intact, with 64 journal files, or once the caches have dropped unstored frames. `read_stored_revision()` then returned 0, so every rename and every name counted as unstored until a snapshot fit.
- **Fix:** The leader keeps the last stored revision that it has known, and writes it to the key `Mrevision` with its next frame. A later leader starts from that key. The bound never exceeds the stored offset in the same frame, at which the next leader's journal file starts, so no delayed write to that file can hide the frames below it.
- **Rejected:** Removing each `Mreplaced` key once it is stored needs a scan or a queue that outlasts the leader, and leaves the timeout of the other unlinks. The revision in each frame's header would be lost with a cache that is loaded from a snapshot.
- **Cost:** One more key in the first frame after each write of the journal.
- **Tests:** `UnknownStoredOffsetTest.*`; all three fail without the fix. Two `UnstoredRenameTest`s now require that the rename took effect, and `ENOENT` instead of any error.
