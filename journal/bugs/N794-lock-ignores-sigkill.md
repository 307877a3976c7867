# N794: in an outage, the lock of a mapped file ignored `SIGKILL`

**Found by.** An independent test of the mount's fixes, before their release. The fix of [N452](N452-mapping-size-after-a-lock.md) caused it.

**Cause.** After the grant, the request ignores signals, because `EINTR` would deny a lock that the caller has. The new size query then waited for the mount's whole timeout.

**Fix.** A fatal signal ends that wait. A shorter timeout was rejected, because a slow server would bring the `SIGBUS` of N452 back.
Reading showed the opposite mistake in a blocking lock call: any signal could still end it with `EINTR` after the grant. That is fixed too, without a test.

**Cost.** Without a fatal signal, the call still waits for the servers, also with `LOCK_NB`.

**Test.** `test_sigkill_ends_the_lock_of_a_mapped_file_in_an_outage`.
