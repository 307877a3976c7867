# N173: deferring signals changed where they went

Suspected by an independent test of the clients, and reproduced during this fix. The fix of [N107](N107-longjmp-during-write.md) caused it.

**Symptom.** A `SIGINT` handler executed a program during a preloaded write, which then had `SIGTERM` blocked. And with several threads, the writing thread's mask made the kernel choose another thread for a handler.

**Cause.** The library blocked some signals while the handlers of others could run, in every process.

**Fix.** A process with one thread defers all handlers except those of faults, as a system call would. The library tells the mount which signals it has blocked, and the mount polls for them, so `SIGINT` still cancels a waiting call. The main thread of a process with several defers none, as in release 0.3.0; see [N153](N153-offset-after-jump.md). It blocks signals only around system calls that never wait. Its other threads defer them, because the kernel prefers none of those (`complete_signal`).

**Cost.** One `statx` in `/proc` for each such call.

**Tests.** `test_signal_handler_passes_no_blocked_signals_to_a_program`, `test_append_diverts_no_signal_to_another_thread`.
