# N131: A failed `put` did not say that it had replaced its destination

- **Found by:** an independent test of the operator's tools
- **Symptom:** `put` exited with 1 after a timeout or a signal, and the destination had the new contents.
- **Cause:** A rename is committed before the servers store it (N8), and `put` took an unknown outcome for no effect.
- **Fix:** The removal of the temporary file decides the outcome, and the error states it. The exit status stays 1,
  because the rename is not yet on enough servers.
- **Cost:** None.
- **Tests:** `test_failed_put_says_that_it_may_have_replaced_the_destination`
