# N225: `manager recover` after a staggered outage moved nearly all groups

**Found by.** An independent test of the operator's tools. Release 0.3.0 has the bug too.

**Symptom.** Twelve servers stopped 0.3 s apart, and the managers' data was lost. After the recovery, 188 of 192 groups moved, partial copies filled the disks, and the next checkpoint got `ENOSPC`.

**Cause.** The recovered targets were each group's last members. Those were the same empty spares for all groups, so the table was balanced without regard to the data.

**Fix.** The targets are the members and holders whose copies reach furthest from the group's first version.

**Failed attempts.** None. **Cost.** None known.

**Test.** `StaggeredShutdownTest.RecoveryKeepsTheGroupsWithTheirData`.
