# N42: `close` lost the modification time

Found by independent tests of the clients and of the managers.

**Symptom.** After a `close` during a manager restart, or with one hung etcd member, the file kept its old time.

**Cause.** The update was dropped after its short timeout.

**Fix.** `ModificationMarker` repeats it in the background. Changes of attributes by the same client wait for it. After an unmount the mount process stays for up to an hour, since nothing waits for it. A signal, `ldfs_disconnect` and `exit` wait for up to 10 s, and then pass each update to a server, which repeats it every 250 ms.

An independent test showed that a late update replaced the time of a later `utime`. Requiring unchanged attributes since the open lost the time after a `chmod`. Now the entry records when its time was last set, and a late update carries the age of its close ([N158](N158-change-after-its-timeout.md) has the method). It sets the time of the close if that is later. Managers' wall clocks decide that, so their skew can misorder two events that are closer than it. A server also forwards whether the writer had a `user` credential, so that set-id bits are cleared, and takes the inodes in turn, so that one error blocks no other.

**Cost.** 8 bytes in the entry of each written file. A client that reaches no server either ends up to 4 s later.

**Open.** The time is still lost if the client reaches no server either, or if that server restarts during the outage, as it is when a client is killed. A client has no disk, so a complete fix needs a time in each record of the servers. The managers could update the time when a lease expires, but they keep leases in memory, so a restart loses the list of open files. A durable record would add a commit to each rank's close. Failing `close` would break the promise that open files work without managers.

**Tests.** `test_close_without_a_manager_updates_the_time_later`, `test_unmount_in_a_manager_outage_keeps_the_modification_time`, `test_exit_in_a_manager_outage_keeps_the_modification_time`, `test_terminated_mount_keeps_the_modification_time` and `ModificationTimeTest`, whose `KnownFailure*` shows the remainder.

**Later.** [Reports from the servers](../modification-times.md) have replaced this mechanism.

**The gap before the next save.** A shard saves its notes at most every 250 ms, so a failure of the client and the whole group lost the writes since then. The file now has the store's sequence number and the offset of the wall clock. After a restart the shard also reports the later records in the log, with their stored times. A snapshot ends the replay, so it first waits for a save. A manager confirms a report only once the servers have the namespace journal, so the loss of all managers' data loses no update. Waiting for the save before the reply was rejected: it rewrites the whole file for the first write to each file. The cost is a save at each start and beside a snapshot, and a flush of the journal for each round of reports. `ModificationTimeTest.SurvivesAPowerLoss*` show the fix.

**Still open.** The log has no known update time, so such a replayed write counts only if it is over 1 s later than a time of a user's choice. A skew of the wall clocks of over 1 s can replace that time, and so can a former backup that fails between its resumption and the next save. `ModificationTimeTest.KnownFailurePowerLossHidesAWriteDirectlyAfterAnExplicitTime` shows the first case.

**Considered for that case, and not built.** The known update time could go into each log header, or the first write after a new one could wait for a save. Either helps only if the writer or its server knows the update, so a time that is set on another node or without a mount would keep the window of 1 s. The torn save is now [N830](N830-torn-save-of-written-files.md).
