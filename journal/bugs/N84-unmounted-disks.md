# N84: groups stay lost although their disks are back

**Found by.** An independent test of the operator's tools.

**Symptom.** After a failover and a power cut, two servers started with unmounted disks. With the disks mounted again,
10 of 64 groups stayed lost.

**Cause.** The two empty servers became the only members. When their temporary disks went away, no member remained to
end that epoch, and nothing proved that it had no records.

**Fix.** While no server has the group's data, the remaining members stay, and no target is added. Any epoch that begins
without a complete member is marked `awaits_copy`. It takes no write until a manager clears the mark in etcd, so a marked epoch can end
at index 0 without any of its disks. Two managers cannot both clear and end it, since each change is conditional on the
entry.

**Failed or rejected.** Keeping the members alone failed once those were killed. Also waiting for every absent member
blocked a failover that `MissedDeletionTest` needs. Holding back reads as well, so that a marked epoch needs no seal,
failed `ReplicationTest.R6_OneEpochIsMergedFromTwoCopies`, which reads a merged copy while the manager is paused.

Servers that have completed a copy in their temporary directories serve from it like any replaced disk. The group's
newest data is then in those directories, and it is lost until a server starts on one of them.

**Cost.** One byte in each group's entry. After a merge of its copies, a group's writes wait for one more heartbeat and
commit, and so for the managers' quorum.

**Tests.** `OperatorErrorTest.DisksThatWereUnmountedAfterAFailoverRestoreTheirGroups` and
`GroupsReturnAfterUnmountedDisksWereTheirOnlyMembers`.
