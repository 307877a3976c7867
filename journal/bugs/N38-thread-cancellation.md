# N38: `pthread_cancel` aborted the process or was ignored

Found by an independent test of the clients.

**Symptom.** A pending cancellation aborted `ldfs_disconnect`, and never ended a preloaded `pwrite` loop.

**Cause.** The C API had cancellation points outside its wait, some in destructors. `ioctl` is none.

**Fix.** `ThreadCancellationGuard` covers connecting, jobs, destruction, attaching and `mmap`. Preloaded reads and writes call `pthread_testcancel`.

**Cost.** None.

**Tests.** `test_thread_cancellation.py`.
