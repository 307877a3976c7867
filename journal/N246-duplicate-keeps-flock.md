# N246: a signal handler's close left a `flock` held

Found by an independent check of the fix of [N31](N31-dup2-during-write.md), which caused it. Release 0.3.0 does not have it.

**Symptom.** Under `ldfs run`, in a process with several threads, a handler closes or reopens a log during the main thread's append. If any process has an `fcntl` lock on the file, a descriptor leaks and the `flock` outlives the last close. A handler that reopens the file and waits for its `flock` deadlocks. No data was wrong.

**Cause.** The handler's wrapper moves the call to a duplicate, which keeps the description open until the handler has returned. It is never closed if the file then has an `fcntl` lock, because that close would release a lock of the process.

**Fix.** An append that fits one FUSE request gets no duplicate. It is one transfer, which either precedes the handler or runs on what the handler has left at that descriptor.

**Cost.** Such an append does not update the offset of the description that the handler has closed, as in 0.3.0.

**What remains.** The other calls of several system calls still get the duplicate, and so the three effects: long writes, a `write` under `RLIMIT_FSIZE`, and a `write` without `O_APPEND` while the cached size is not the sentinel. Without it, they would fail in mid-call, leave a hole, or be split or refused by the kernel, which is worse.

**Test.** `test_close_in_a_signal_handler_releases_the_flock`. Its long case is expected to fail.
