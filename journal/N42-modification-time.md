# N42: `close` lost the modification time

Found by independent tests of the clients and of the managers.

**Symptom.** After a `close` during a manager restart, or with one hung etcd member, the file kept its old time.

**Cause.** The update was dropped after its short timeout.

**Fix.** `ModificationMarker` repeats it in the background. Changes of attributes by the same client wait for it, and so do unmount, `ldfs_disconnect` and `exit`, for up to 10 s.

**Cost.** The time is that of the late update, which can replace one that another node has set meanwhile. A client that ends during a longer outage still loses it.

**Tests.** `test_close_without_a_manager_updates_the_time_later`.
