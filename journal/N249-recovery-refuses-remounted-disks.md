# N249: `manager recover` refused servers on their original disks

**Found by.** An independent check of the fix of N227, of which it is a regression.

**Symptom.** Four idle servers were killed in turn. Three ran on unmounted disks for 6 s, and then on their original ones. The recovery said that those three "answer without their original disks".

**Cause.** The mark of N227 let groups start writable epochs on the empty directories, even if no server had their data. The recovery took every disk in a group's entry for an original one.

**Fix.** A group uses the mark only once the servers report all its data, so the other groups stay with their original disks.
The recovery ignores a member's missing disk if another member's disk answers, and the server's present disk has data.

**Remaining limit.** A group whose only members are hidden directories is still refused, as in [N156](N156-copies-below-mount-points.md): its newest data may be there.

**Failed attempts.** None. **Cost.** None known.

**Test.** `StaggeredShutdownTest.RecoveryAcceptsRemountedDisks`, which also checks the refusal while the disks are unmounted.
