# N171: a program could close the duplicate of a preloaded call

Suspected by independent tests of the mount and the clients, and reproduced during this fix. The fix of [N31](N31-dup2-during-write.md) caused it.

**Symptom.** During a write, another thread called `close_range`, or `dup2` onto descriptor 32. The write failed or left a wrong file offset, and the library closed the program's descriptor. `close_range` or `execve` also released an `fcntl` lock that had been taken during that write.

**Cause.** The duplicate was in the program's descriptor table. Each close there releases the process's `fcntl` lock, and its `FLUSH` request names no descriptor.

**Fix.** A call makes no duplicate any more; `close` and `dup2` wait for it instead. The mount treats every close alike, as in release 0.3.0. N31 has the exception for a signal handler's `dup2`.

**First attempt.** It let the duplicate's `FLUSH` request release the lock. An independent check showed that this also released a lock that was taken while the request ran. The same check showed that a signal handler's append could use up the announcement of the interrupted one. It also found that a lock could outlive its process, and that `execve` still released one between the announcement and the close.

**Second attempt.** Each duplicate had one owner and one deferred release, and any other close ended it. An independent check found three regressions: a close before the lock let `execve` release it; a lost duplicate never ended, so a later lock outlived its process; and `F_OFD_SETLKW` cancelled the release that it waited for.

**Third attempt.** The mount released a lock once its unannounced closes outnumbered the duplicates. No count can work: `close_range`, a lock and a close give the same requests as a close, a lock and `close_range`, and only the first must release it. Locks outlived their process.

**Tests.** `test_lock_follows_the_closes_during_an_append`, `test_only_its_own_close_ends_a_lock_that_is_taken_during_an_append`, `test_append_releases_no_lock_that_follows_a_close`.
