# N153: `siglongjmp` from a `SIGINT` handler left a hole

Found by an independent test of the clients, as the remainder of [N107](N107-longjmp-during-write.md).

**Symptom.** Under `ldfs run`, a handler left a `write` of 20 MB. The next `write` followed 13.7 MB of zeros.

**Cause.** The call reserves its range by advancing the file offset, and the jump skipped the code that returns it. The library cannot defer `SIGINT`, `SIGQUIT` or `SIGABRT`, because the mount must see them.

**Fix.** A `JumpGuard` returns the part of the range past the end of the file, once the running transfers have finished. If `fstat` fails, it returns the whole range.

**Not chosen.** Always returning the whole range would let the next call overwrite a record that was written completely, since the handler often runs after the last transfer.

**Open.** If the range was already within the file, the offset stays at its end, and the bytes that the call did not reach keep their old values. An exact offset needs the progress of the window's last `ioctl`, which the jump discards.

**Cost.** Two `sigprocmask` calls for each write that reserves a range. The jump waits for one `fstat`.

**Tests.** `test_write_ends_when_a_signal_handler_jumps_out_of_it`, and the expected failure `test_file_offset_is_exact_after_a_jump_out_of_an_overwrite`.
