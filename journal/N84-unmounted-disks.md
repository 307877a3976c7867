# N84: groups stay lost although their disks are back

**Found by.** An independent test of the operator's tools.

**Symptom.** After a failover and a power cut, two servers started with unmounted disks. With the disks mounted again,
10 of 64 groups stayed lost.

**Cause.** The planner replaced the surviving spare by the two empty targets. When their temporary disks went away, no
member remained to end that epoch.

**Fix.** While no server has the group's data, the remaining members stay, and no target is added.

**Failed or rejected.** Also waiting for every absent member blocked a failover that `MissedDeletionTest` needs. It did
not save groups whose other members all fail while the disks are unmounted: those may have written to the temporary
directories.

**Cost.** None.

**Tests.** `OperatorErrorTest.DisksThatWereUnmountedAfterAFailoverRestoreTheirGroups`.
