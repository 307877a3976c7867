# N993: a close clears set-id bits that another node has set after the write (open)

**Found by.** An independent test of the mount.

**Symptom.** A user writes on one node, `chmod 4755` returns on another, and the writer closes the file. The mode is then 0755, in 6 of 6 runs. A `fchmod` on the writer's node kept its bits in 90 of 90.

**Cause,** from the code. The bits are cleared at the close, whatever the age of the write.

**Status.** No fix was attempted, for lack of time to test one.

**Test.** `test_close_keeps_set_id_bits_that_another_node_set_after_the_write`, an expected failure.
