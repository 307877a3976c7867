# N171: a program could close the duplicate of a preloaded call

Suspected by independent tests of the mount and the clients, and reproduced during this fix. The fix of [N31](N31-dup2-during-write.md) caused it.

**Symptom.** During a write, another thread called `close_range`, or `dup2` onto descriptor 32. The write failed or left a wrong file offset, and the library closed the program's descriptor. `close_range` or `execve` also released an `fcntl` lock that had been taken during that write.

**Cause.** The library assumed that the duplicate stayed its own, and the mount learned of it only just before its close.

**Fix.** Before each use, the library compares the duplicate's device, inode and `FD_CLOEXEC`, and otherwise continues on the program's descriptor. The mount learns of a duplicate before it exists. The library reports its end, also if the program has closed it. A process with one thread needs no duplicate; see [N173](N173-deferred-signals.md).

**Invariant.** A description releases an owner's lock exactly when the owner exits, or when its unannounced closes since its last lock call outnumber the duplicates that they could have closed. A duplicate counts until the library ends it or its thread is gone. Where requests are ambiguous, the lock stays.

**First attempt.** It let the duplicate's `FLUSH` request release the lock. An independent check showed that this also released a lock that was taken while the request ran. That request now waits for nothing first, and any earlier lock call cancels the release. The same check showed that a signal handler's append could use up the announcement of the interrupted one, so each now names its descriptor. It also found that a lock could outlive its process, and that `execve` still released one between the announcement and the close. The close of an exiting thread is now never deferred, and a duplicate counts until it is closed.

**Second attempt.** Each duplicate had one owner and one deferred release, and any other close ended it. An independent check found three regressions: a close before the lock let `execve` release it; a lost duplicate never ended, so a later lock outlived its process; and `F_OFD_SETLKW` cancelled the release that it waited for. The invariant replaced those rules.

**Not chosen.** Wrapping `close`, `close_range` and `dup2` would miss glibc's internal calls, and put a lock into every `close` of a job.

**What remains.** The comparison and the use are separate system calls. A `dup2` onto that number between them, or a `dup3` of the same file with `O_CLOEXEC`, is not detected. Such a program also races with the descriptors of libc.

A `FLUSH` request names no descriptor, so a closed lock can stay until the process's next unlock or close, or the description's last close, which can follow the process's exit:

- A failed lock call or `execve` follows a deferred release.
- One write spans `close_range`, a lock and a close. The mount gets the same requests as for a close, a lock and `close_range`, where the lock must stay. The second attempt released it in both.
- Nothing ends the announcement of a live thread: the program has closed or replaced both descriptors, or its own just before the duplication, or another thread calls `execve` during a write of the main thread, whose id it takes. The second attempt ended it at any close, which lost locks.

By reading, not reproduced: `close_range` or `execve` can still release a lock that is taken during a write, if a signal handler's append has ended that write's announcement, whose id it shares. So can `close_range` if another close preceded it, and the library's report of the loss overtakes its `FLUSH` request.

**Cost.** Two system calls for each use. If a lock is both taken and closed during another thread's write, it ends with that write.

**Tests.** `test_write_survives_the_loss_of_its_duplicate`, `test_only_its_own_close_ends_a_lock_that_is_taken_during_an_append`, `test_append_releases_no_lock_that_follows_a_close`, `test_nested_closes_of_duplicates_keep_the_lock`, `test_loss_of_one_of_two_duplicates_keeps_the_lock`, `test_lock_follows_the_closes_during_an_append`. One case of the last, and `test_close_ends_a_lock_after_an_abandoned_announcement`, are expected to fail.
