# N172: `fork` deadlocked with a preloaded append

Found by an independent test of the clients. The fix of [N31](N31-dup2-during-write.md) caused it.

**Symptom.** A logging library locked its mutex in a `pthread_atfork` handler, and appended under that mutex. The first `fork` hung.

**Cause.** The preload library's own handler ran first, and took a lock that each call with a duplicate needed.

**Fix.** `fork` takes no lock. A first fix let it wait briefly for duplicates; see [N171](N171-lost-duplicate.md).

**Cost.** None.

**Test.** `test_append_does_not_wait_for_a_fork`.
