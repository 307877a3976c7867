# N116: the exit of a former lock holder failed the next holder's writes

Found by an independent test of the clients. The fix of N81 caused it.

**Symptom.** A process with a lost `fcntl` lock was killed, and the running writes of the valid holder on the same node gave `EIO`.

**Cause.** The mount kept one time of such a release for all descriptions of a file.

**Fix.** Each description has its own, which only the release of a lock that it depends on sets.

**Cost.** The release of a lock that is not known to be valid visits all open files of the mount.

**Test.** `test_exit_of_a_former_holder_fails_no_write_of_the_next_one`.
