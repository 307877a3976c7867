# N191: an open file stayed unexecutable after another node's `chmod +x`

Found by reading the code, during the fix of N190. The fix of [N44](N44-kernel-limits.md) caused it.

**Symptom.** `execve` gave `EACCES` while any process of the node had the file open for reading.

**Cause.** To keep the sentinel, the mount makes the kernel discard replies, and with them the mode that `fuse_permission` checks.

**Fix.** A reply that makes a file without a writer executable is not discarded.

**Cost.** The cached size is real for about 1 ms afterwards.

**Test.** `test_open_file_can_be_executed_after_a_remote_chmod`.
