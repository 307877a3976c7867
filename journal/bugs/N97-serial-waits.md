# N97: in a server outage, a node's calls waited one after another

Found by an independent check of the fixes of N29 and N31.

**Symptom.** With paused servers, 32 opens with `O_CREAT` took 16 s instead of 0.7 s. Under `ldfs run`, each extending `write` waited for the timeouts of the earlier ones.

**Cause.** The kernel locks the directory during such an open's lookup, which waited 0.5 s for the size. And short writes had moved to the kernel, which runs extending ones under an exclusive lock unless the cached size is the sentinel.

**Fix.** For 5 s after such a timeout, lookups ask for no size. The `OPEN` request, which holds no lock, asks instead, and corrects the cached size. Without the sentinel, a preloaded `write` uses shared memory again; see [N31](N31-dup2-during-write.md).

**What remains.** The kernel still runs a node's creates of new files in one directory one at a time (`open_last_lookups`), and its appends, truncates and extending writes without the sentinel (`fuse_dio_lock`, `do_truncate`). Each gets a whole timeout, because the mount learns of a call only when it has the lock. Shortening the timeouts that follow a timeout was rejected: it would also fail calls that have just started.

**Tests.** `test_opens_in_a_server_outage_do_not_wait_for_each_other`, `test_open_just_after_a_server_outage_finds_the_size`, `test_extending_writes_do_not_wait_for_each_other`. `test_timeouts_of_appends_do_not_add_up` is expected to fail.
