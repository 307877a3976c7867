# N246: a signal handler's close left a `flock` held

Found by an independent check of the fix of [N31](N31-dup2-during-write.md), which caused it. Release 0.3.0 does not have it.

**Symptom.** Under `ldfs run`, in a process with several threads, a handler closes or reopens a log during the main thread's append. If any process has an `fcntl` lock on the file, a descriptor leaks and the `flock` outlives the last close. A handler that reopens the file and waits for its `flock` deadlocks. No data was wrong.

**Cause.** The handler's wrapper moves the call to a duplicate, which keeps the description open until the handler has returned. It was never closed if the file then had an `fcntl` lock, because that close could release a lock of the process. The library asked a manager for that lock, so by reading the call also waited in a manager outage.

**Fix.** The library always closes the duplicate, and announces that close, so the mount releases no `fcntl` lock for it. Unlike in [N171](N171-lost-duplicate.md), only a handler's close makes a duplicate, no handler runs between the announcement and the close, and no other close is examined.

Fewer calls get a duplicate. An append that fits one FUSE request either precedes the handler or runs on what the handler has left at that descriptor. A call of up to 8 MiB has finished if the signal arrived during its transfer.

**Cost.** Signals are blocked during the duplicate's close, so another thread can get one.

**What remains.** A handler still finds the `flock` held if it closes the descriptor of a write of over 8 MiB, or of a shorter one that is still copying its bytes or has failed. If it waits for that lock, it deadlocks. Threads of other pid namespaces share one id, so a close of the same description can take another thread's announcement (by reading).

| Option | Why not |
|---|---|
| No duplicate (built and undone, N31) | The write fails in mid-call, and leaves a hole. |
| Pass such a `pwrite` to the kernel (built as a prototype) | The test passed. But the kernel splits an untraceable caller's pieces, and the mount copies the bytes twice. Even limited to processes with a `flock` and a handler, that would affect each threaded Python program that uses HDF5. |
| Release the `flock` in the handler's close | The rest of the write would run beside the lock's next holder. |
| Defer the handler, or finish the call in its close | See [N153](N153-offset-after-jump.md). |

**Tests.** `test_close_in_a_signal_handler_releases_the_flock`, `test_handler_that_locks_again_keeps_its_lock_and_no_duplicate`, and `test_handler_gets_the_flock_of_the_file_that_it_reopens`, whose long case is expected to fail.
