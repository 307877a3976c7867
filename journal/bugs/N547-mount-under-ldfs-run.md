# N547: a mount that inherited the preload library aborted and could not be killed

**Found by.** An independent test of job scripts.

**Cause.** The library sent an `ioctl` for the mount's own probe, whose handle `FileSystem` does not know. The abort then hung in `vfs_coredump`, even with `ulimit -c 0`: the kernel waits there for all threads, and the probe's thread waited for a reply. So any crash during an own call hung.

**Fix.** Such an `ioctl` gets `ENOTTY`, so the library leaves the mount's calls alone. A handler of the signals that dump core closes `/dev/fuse` first. A crash on a thread without that descriptor leaves no core dump.

**Tests.** `test_mount_that_inherits_the_preload_library_serves_calls`, `test_crashed_mount_ends_during_a_call_of_its_own_thread`.
