# N133: a timeout error lost its cause on a busy machine

- **Found by:** a run of the full test suite under load, in `test_clients_past_the_descriptor_limit_are_refused`.
- **Symptom:** `ldfs get` said "timed out waiting for a shared request" instead of naming the server's refusal.
- **Cause:** `CallCoalescer`, which is newer than 0.3.0, gave each caller a timer 1 ms after its deadline, as a guess of how
  long the call needs to report its own timeout.
- **Fix:** The guess is deleted. A caller whose deadline is that of the running call has no timer.
- **Cost:** None.
- **Test:** `CallCoalescerTest.LateTimeoutErrorKeepsItsCause`
