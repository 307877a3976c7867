# N448, N421: a write directly after `fsync` or `futimens` kept the old time

- **Found by:** independent tests of the interfaces and of the promises.
- **Symptom:** The time stayed old while the file was open, and for good if the `close` met a manager outage. `test_write_of_a_killed_mount_updates_the_modification_time` once timed out for this reason, and not for N42: its write follows another mount's `utime` at once, and no server fails.
- **Cause:** A report dates a write by a lower bound, which allows 0.2% of its age for drift. That is 4 ms without a fault, and 60 ms after an outage of 30 s. A write within that time of an update was dropped.
- **Fix:** The order comes from causality where possible. A client sends the last update time that it knows with each request, and a write that carries the inode's present one follows it. A mount now queries the size after `utimensat` instead of beside it, which tells the servers, and so covers the writes of other nodes. This replaces the mount's timer of 100 ms after each `utimensat`.
- **Rejected:** Updating in doubt would break `cp -p`. Dating each write by the leader's last heartbeat shrinks the error but leaves it above the gap between two calls. Delaying the reply of `fsync` by the error costs each call milliseconds, and fails for an outage.
- **Cost:** 8 bytes in each request and write reply. A `utimensat` on a mount takes one more round trip to the servers.
- **Open:** See [N630](N630-write-after-the-close-of-another-node.md).
- **Test:** `ModificationTimeTest.WriteDirectly*`.
