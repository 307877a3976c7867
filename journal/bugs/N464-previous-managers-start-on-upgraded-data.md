# N464: managers of the previous release started on upgraded data

**Found by.** An independent test of the operator's tools.

**Symptom.** Such a manager served, and `ldfs status` then advised `--accept-data-loss`. Since the namespace has left etcd, it would also find no names.

**Cause.** The placement kept format version 3 through two changes of what managers store. For the same reason, the messages of the namespace journal and of combined writes had changed
under wire version 5, so that a client of 0.5.0 would have been accepted and then misread.

**Fix.** The placement has version 4, which the first change of the map stores; each start of the managers makes one before they serve. The wire version is 6, and the release 0.6.0. The preload library's protocol had the same fault, and has version 6 too.

**Cost.** The upgrade from 0.5.0 needs a stop, although its manual promised a rolling one. The old and the new managers keep the namespace in different stores, so they cannot share a cluster.
Serving wire version 5 beside 6 would need a second form of the write, read and size messages, only for old programs.

**Tests.** `PlacementStoreTest.FirstChangeMakesVersion3Unreadable`, `test_malformed_frames`, and the stored cluster of 0.5.0 in `test_stored_cluster.py`.
