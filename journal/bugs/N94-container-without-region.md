# N94: `ldfs run` refreshed no size in a container

Found by an independent test of the clients.

**Symptom.** In another network namespace, copies ended early and mappings raised `SIGBUS`.

**Cause.** The library took a mount without shared memory for another file system.

**Fix.** An attachment records the two facts separately.

**Cost.** None.

**Tests.** `test_preload_library_refreshes_the_size_without_shared_memory`.
