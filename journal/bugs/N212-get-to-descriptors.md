# N212: `ldfs get` failed on a nonblocking pipe, and still replaced files behind descriptors

- **Found by:** an independent check of the storage fixes
- **Symptom:** Since N197, `/dev/fd/1` on a nonblocking pipe gave `EAGAIN`. A symbolic link to `/dev/stdout`, or
  `/proc/PID/fd/1`, replaced the file behind the descriptor.
- **Cause:** `dup` shares `O_NONBLOCK`, and writes did not poll. Descriptors were recognized only directly in `/proc/self/fd`.
- **Fix:** A write polls after `EAGAIN`. Symbolic links are followed to a descriptor of any process. It is a stream if
  the inherited descriptor of that number has the same file. Otherwise a regular file is refused.
- **Cost:** Such a file must be named by its path.
- **Tests:** `test_get_waits_for_a_nonblocking_pipe`, `test_get_to_a_descriptor_keeps_the_file_behind_it`,
  `test_get_refuses_a_file_behind_a_descriptor_that_it_did_not_inherit`
