# N284: an append moved the offset of a file that a signal handler had reopened

Found by an independent check of the fix of [N246](N246-duplicate-keeps-flock.md), which widened it. Release 0.3.0 has it too.

- **Symptom.** Under `ldfs run` with several threads, a handler closed and reopened a file during the main thread's append of up to 8 MiB. The new description got the append's end as its offset, so its first `read` returned 0.
- **Cause.** The `lseek` after the transfer ran after the handler, and the same inode and flags passed for the same description.
- **Fix.** If the transfer has finished, the handler's `close` or `dup2` first sets the offset, and the call then does not.
- **Cost.** Only a thread's outermost call is protected. That can now be a short append, so a write in its handler is not protected from a second handler's `close` (by reading).
- **Test.** `test_append_sets_the_offset_of_the_description_that_a_handler_closed` in tests/system/test_preload_descriptors.py.
