# K33: A full cluster serves no group whose copies are all partial (open)

- **Found by:** the simulator
- **Symptom:** A server is absent during writes, the disks fill, and the group's complete member fails. Reads time out until space is freed. Nothing is lost.
- **Cause:** Only a complete primary serves, and it has no space for the extents that it lacks.
- **Not fixed:** The missing part can be a whole group, so no fixed reserve holds it. Reads would have to merge the indexes
  and tombstones of several servers. That is a new read protocol, and was not built.
- **Failed attempt:** Every new segment could use the spare files and the internal reserve. The reads still timed out, and
  deletions stopped freeing space; see [K38](K38-full-file-system-limits.md).
- **Test:** `ClusterSpaceTest.KnownFailureFullClusterServesNoGroupWhoseCopiesArePartial`
