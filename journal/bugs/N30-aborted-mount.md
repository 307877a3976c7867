# N30: failed writes of an aborted mount replaced later writes

Found by an independent test of the clients.

**Symptom.** After `SIGSTOP`, `umount -f` and `SIGCONT`, writes that had failed overwrote records that another node had written meanwhile.

**Cause.** The mount took its callers for alive after the abort, and kept their operations running while it ended its lease, so they returned tickets. Truncates, extensions and copies checked no caller at all.

**Fix.** `OpenFile` polls `/dev/fuse` for `POLLERR` before each attempt of any change, and the mount cancels all operations and windows before it ends the lease. Cancelling on `ENODEV` alone was rejected: a resumed mount can return a ticket before it reads the device.

**Cost.** One `poll` for each attempt.

**Tests.** `test_write_of_an_aborted_mount_replaces_no_later_write`.
