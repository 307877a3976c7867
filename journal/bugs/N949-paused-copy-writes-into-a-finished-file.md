# N949: a paused `put -r` or `get -r` wrote into the file that its repetition had finished

**Found by.** An independent test of the operator's tools, in 8 of 8 runs. The resumed command replaced 48 to 92 MiB that a program had written since.

**Cause.** A command takes over a temporary file by renaming it. That keeps the inode, which the first command still had open. The first one noticed only at its own next rename.

**Fix.** `TreeFile::guard_writes`, for files of over 64 MiB:

- A local file has an exclusive `flock` while it is written, and is resumed only if that lock is free. Without locks, no progress is recorded.
- In the cluster, each write starts its call, and then verifies that the temporary name still exists. So it has started before any takeover, and the ordering rules keep it from replacing a later write. Its bytes were also read before the takeover, so they are those of the second command's source.

**What the first fix missed.** An independent test of it found two more changes by the paused command:

- It extended a file with a tail of zeros, in 11 of 11 pauses, because an extension does not yield to a younger truncate. It now writes the last byte instead. That case has no test in the project; the original script, which sweeps the pause over each message, was run again.
- It resized a local file before it had the lock, in 6 of 6 pauses. A resumed file now keeps its size, or is not resumed.

As every delayed write, one of a paused command can still follow a truncate that starts within 0.5 s.

| Rejected | Why |
|---|---|
| A lock in the cluster | It outlasts a killed command by a lease, and only the holder's client is fenced. A copy uses several clients. |
| Only the check of the name, locally | A pause between the check and the write remains. |
| No resume inside a file | An interrupted copy of one checkpoint would start again. |

**Cost.** One lookup for each 4 MiB of a large `put -r`, whose writes therefore wait while no manager answers. A local destination without `flock` starts a large file again. A file system whose locks are local to a node does not protect against a command on another node.

**Test.** `test_paused_copy_changes_no_file_that_a_repeated_one_has_finished`. Both cases failed before the fix, and so did `test_paused_get_resizes_no_file_that_it_was_about_to_resume`.
