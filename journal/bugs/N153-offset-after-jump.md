# N153: `siglongjmp` from a signal handler left a hole

Found by an independent test of the clients, as the remainder of [N107](N107-longjmp-during-write.md). Release 0.3.0 has it too.

**Symptom.** Under `ldfs run`, a handler left a `write` of 20 MB. The next `write` followed 13.7 MB of zeros.

**Cause.** The call reserves its range by advancing the file offset, and the jump skipped the code that returns it.

**Fix.** The mount stores the end of the written bytes in the slot. Once the running transfers have finished, a `JumpGuard` sets the file offset to it, also after an append. No handler runs during the call, except on the main thread of a process with several; see [N173](N173-deferred-signals.md).

**First attempt.** It took that end from `fstat`, which says nothing of a write within the file.

**Not chosen.** Always returning the whole range would let the next call overwrite a record that was written completely, since the handler often runs after the last transfer.

**Open.** On that main thread, a handler that writes to the descriptor and then ends the process leaves its bytes after the unwritten part of the range.

| Option | Why not |
|---|---|
| Block the signals there too (built and undone, N173) | `complete_signal` (`kernel/signal.c`) then chooses another thread, which breaks `alarm` with `siglongjmp` beside any library's threads. |
| One system call, so that the kernel defers the handler and locks the offset | The kernel splits the pieces of a long `write`, and an `ioctl` cannot read an untraceable caller's memory. |
| Let the handler's `write` finish the interrupted call | It can interrupt any step, which would afterwards write old bytes again. C stdio bypasses the wrapper. |
| Reserve the range in parts | Another writer's record could land inside this one. |

**Cost.** Two `sigprocmask` calls for each write that reserves a range.

**Tests.** `test_write_ends_when_a_signal_handler_jumps_out_of_it`, and `test_write_of_a_signal_handler_follows_no_hole`, whose case `threaded` is expected to fail.

**Closed in 0.5.0** by the second option of the table; see [the decision](../write-at-the-file-offset.md).
