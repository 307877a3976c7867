# N991: a paused `put -r` changes the time of the file that its repetition has finished (open)

**Found by.** An independent test of the fix of [N949](N949-paused-copy-writes-into-a-finished-file.md), in 6 of 6 runs.

**Cause,** probably: the write that had passed its check of the name arrives late, has equal bytes, and succeeds. It then counts as a modification.

**Effect.** The bytes are right. A further copy takes the file for changed, and copies it again. No fix was attempted.

**Test.** `test_paused_put_keeps_the_time_of_a_file_that_a_repeated_one_has_finished`, an expected failure.
