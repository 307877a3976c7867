# N172: `fork` deadlocked with a preloaded append

Found by an independent test of the clients. The fix of [N31](N31-dup2-during-write.md) caused it.

**Symptom.** A logging library locked its mutex in a `pthread_atfork` handler, and appended under that mutex. The first `fork` hung.

**Cause.** The preload library's own handler ran first, and took a lock that each call with a duplicate needed.

**Fix.** That lock is gone. A call that ends during a `fork` leaves its duplicate for the forking thread to close, so the child's descriptors and its table of duplicates agree. `fork` waits for a duplicate that is just being opened or closed, for about 1 s at most.

**Cost.** A child can keep a duplicate until it executes a program or exits, if that wait times out, or if the duplicating thread is preempted for the whole `fork`.

**Test.** `test_append_does_not_wait_for_a_fork`.
