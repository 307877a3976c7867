# N890: each unlink timed out after the upgrade of a full cluster

- **Found by:** an independent test of the upgrade from 0.5.0
- **Symptom:** The servers are full, and the first snapshot of the namespace does not fit. Each `ldfs rm` deleted its file, but waited for its whole timeout and failed.
- **Cause:** Without space, the leader acknowledges an unlink only if the servers have every name of its path. Before the first snapshot the stored revision counted as 0, below that of the converted names.
- **Fix:** The [lower bound](N874-renamed-file-frees-no-space.md) on the stored revision starts at the revision of the conversion. A recovery before the first snapshot takes those names from the earlier release's copy on the servers, and applies the deletions to them.
- **Cost:** None.
- **Test:** `MigrationTest.UnlinkSucceedsWhileTheFirstSnapshotDoesNotFit`
