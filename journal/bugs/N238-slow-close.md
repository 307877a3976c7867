# N238: an append waited for the `close` of another file

Found by an independent test of the clients. The fix of [N171](N171-lost-duplicate.md) caused it.

**Symptom.** Under `ldfs run`, an append waited 5 s while another thread closed a lingering socket.

**Cause.** `close` held the descriptor's lock until it returned, but the kernel frees the number first, and the new file got it.

**Fix.** `close` and `fclose` wait for the running calls, and hold no lock afterwards.

**Cost.** A long call that starts during the `close` of its own descriptor can be partly applied before its `EBADF`, and such an append may not update the file offset.

**Test.** `test_append_does_not_wait_for_an_earlier_close_of_its_number`.
