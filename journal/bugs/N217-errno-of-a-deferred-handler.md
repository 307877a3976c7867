# N217: a deferred signal handler replaced a write's `errno`

Suspected by an independent check of the mount's fixes, and reproduced during this fix. The fix of [N107](N107-longjmp-during-write.md) caused it.

**Symptom.** Under `ldfs run`, an append that had timed out gave the `EBADF` of a call in a signal handler.

**Cause.** The library unblocked the signal after it had set `errno`. After a system call, libc sets it only once the handler has returned.

**Fix.** The library restores `errno` after the handlers.

**Cost.** None.

**Test.** `test_deferred_signal_handler_does_not_replace_errno`.
