# N171: a program could close the duplicate of a preloaded call

Suspected by independent tests of the mount and the clients, and reproduced during this fix. The fix of [N31](N31-dup2-during-write.md) caused it.

**Symptom.** During a write, another thread called `close_range`, or `dup2` onto descriptor 32. The write failed or left a wrong file offset, and the library closed the program's descriptor. `close_range` or `execve` also released an `fcntl` lock that had been taken during that write.

**Cause.** The library assumed that the duplicate stayed its own, and the mount learned of it only just before its close.

**Fix.** Before each use, the library compares the duplicate's device, inode and `FD_CLOEXEC`, and otherwise continues on the program's descriptor. The mount learns of a duplicate before it exists. If the process then takes a lock, an unannounced close of that description releases it only if the duplicate's announced close follows. A process with one thread needs no duplicate; see [N173](N173-deferred-signals.md).

**First attempt.** It let the duplicate's `FLUSH` request release the lock. An independent check showed that this also released a lock that was taken while the request ran. That request now waits for nothing first, and any earlier lock call cancels the release. The same check showed that a signal handler's append could use up the announcement of the interrupted one, so each now names its descriptor. It also found that a lock could outlive its process, and that `execve` still released one between the announcement and the close. The close of an exiting thread is now never deferred, and a duplicate counts until it is closed.

**Not chosen.** Wrapping `close`, `close_range` and `dup2` would miss glibc's internal calls, and put a lock into every `close` of a job.

**What remains.** The comparison and the use are separate system calls. A `dup2` onto that number between them, or a `dup3` of the same file with `O_CLOEXEC`, is not detected. Such a program also races with the descriptors of libc. If a failed lock call or `execve` follows a deferred release, the lock stays until the next close.

**Cost.** Two system calls for each use. If a lock is both taken and closed during another thread's write, it ends with that write.

**Tests.** `test_write_survives_the_loss_of_its_duplicate`, `test_only_its_own_close_ends_a_lock_that_is_taken_during_an_append`, `test_append_releases_no_lock_that_follows_a_close`, `test_nested_closes_of_duplicates_keep_the_lock`.
