# N107: a write continued after `siglongjmp`

Suspected by an independent test of the clients, and reproduced during this fix.

**Symptom.** Under `ldfs run`, a signal handler left a long `write`. Its transfers kept running, and changed the file after the program's later calls.

**Cause.** Handlers run between the `ioctl` calls of a window, and `longjmp` runs no destructor.

**Fix.** In a process with one thread, a call of several system calls blocks the signals that have a handler, so they are delivered when it returns ([N173](N173-deferred-signals.md)). For the other handlers, `JumpGuard` registers a cleanup routine that glibc's `longjmp` runs. It waits for the window's transfers, and releases the descriptor's lock.

A first version had only that routine. An independent check showed that the file offset then stayed at the end of the whole range, so the next `write` followed a hole. See [N153](N153-offset-after-jump.md).

**Cost.** Such a call queries each signal's disposition. The slot of an abandoned window is not used again.

**Test.** `test_write_ends_when_a_signal_handler_jumps_out_of_it`.
