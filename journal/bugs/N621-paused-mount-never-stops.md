# N621: tests that pause a mount timed out now and then

**Found by.** Repeated runs of `test_slot_of_a_killed_mount_keeps_its_bytes` beside busy processes, of which 2 of 19 failed.

**Cause.** The test harness waited until every thread had stopped. A thread in one of the mount's own calls cannot stop until the paused mount answers it. A `SIGSTOP` directly after an open found such a thread in 16 of 40 trials.

**Fix.** `is_stopped` accepts a thread that waits for a FUSE reply once the others have stopped. The product is unchanged.
