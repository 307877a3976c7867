# N32: a concurrent `stat` or a pause left a cached size too small

Found by an independent test of the clients.

**Symptom.** After `fstat`, or under `ldfs run`, copies returned 0 and mappings raised `SIGBUS`. A file that was opened while its servers were paused appeared empty.

**Cause.** The kernel discards a reply if it has taken another since the request, even an older one. And a lookup whose size query timed out reported 0.

**Fix.** Before the reply to `GETATTR` or `OPEN`, an invalidation discards the outstanding replies, and a notification raises the size. `LOOKUP` is left out, since it can hold the lock of its directory. The last size now comes from queries and local writes, not from replies, so a slow `stat` cannot undo a write. A reader without a size gets the sentinel, or waits for the size if the node appends to the file or maps it.

**Cost.** Two notifications whenever an open file has grown.

**Tests.** `test_mount_cached_size.py`.
