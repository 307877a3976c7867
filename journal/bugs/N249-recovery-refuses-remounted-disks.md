# N249 (mostly fixed): `manager recover` refuses servers on their original disks

**Found by.** An independent check of the fix of N227, of which it is a regression.

**Symptom.** Four idle servers were killed in turn. Three ran on unmounted disks for 6 s, and then on their original ones. The recovery said that those three "answer without their original disks".

**Cause.** The mark of N227 let groups start writable epochs on the empty directories, even if no server had their data. The recovery took every disk in a group's entry for an original one.

**Partial fix.** A group uses the mark only once the servers report all its data, so the other groups stay with their original disks.

**Second fix.** The managers no longer register the directory below a mount point ([N156](N156-copies-below-mount-points.md)), so it supersedes no disk.

**Open.** In the cases that this check misses, a server whose hidden directory has registered is still refused on its original disk, if that holds for `replicas` failure domains.

**Why it stays.** Those directories suffice to acknowledge a rename. The disks that answer are the same whether or not one happened, so accepting them can undo it ([N257](N257-recovery-on-superseded-disks.md)).

**Failed attempt.** Ignoring a member's missing disk if another member's disk answers. That protects file data, but not the copy of the namespace, whose holders may share no group. In one run of an independent check, a recovery then accepted two stale disks and undid an acknowledged rename. It was undone, and a rerun of that case with 64 servers was refused. `ManagerHistoryTest.RecoveryCountsASupersededDiskAsAbsent` requires the refusal although every group has all its members.

**Tests.** `test_mount_points[recovery]`. The remainder is in `StaggeredShutdownTest.KnownFailureRecoveryRefusesRemountedDisks`, which also checks the refusal while the disks are unmounted.
