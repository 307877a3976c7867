# N36: calls stayed blocked after the mount was killed

Found by an independent test of the clients.

**Symptom.** Readers of a mapped file hung after `SIGKILL`, and a page fault with a `close` hung after `SIGTERM`.

**Cause.** Threads of the mount waited for the mount while they kept `/dev/fuse` open: those of the splice guard in `close`, and the notifier for a locked page.

**Fix.** The guard uses `ClientThread`s. Pages are dropped by an `open` on such a thread, not by a notification. At shutdown the mount fails all requests until its notifications have ended.

**What remains, by reading.** A size notification locks the file's last page. A `SIGKILL` while it waits for a read of that very page would still need `umount -f`. This was not reproduced.

**Cost.** The `close` of a mapped file makes a lookup and an open on the mount.

**Tests.** `test_mount_termination.py`.
