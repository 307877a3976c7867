# N105: remounted disks did not count for the server quorum

- **Found by:** an independent test of the operator's tools.
- **Symptom:** Servers had started once on unmounted disks. After the remount and a restart of the managers, nothing served, and the remedy `--accept-data-loss` could discard the intact groups.
- **Cause:** The quorum counted only the last registered disk of each server, which was the empty directory. The acceptance of a loss ran before the waiting servers had registered.
- **Fix:** A disk also counts if a group names it as a member. An acceptance fails while a server asks for admission with a disk of a lost group.
- **Rejected or failed:** Counting every disk that is not empty would count a forgotten directory below a mount point.
- **Cost:** Such a disk counts like an old copy of the registered one: it lacks the changes of the time in which it was unmounted.
- **Test:** `ManagerHistoryTest.RemountedDisksCompleteTheQuorum`.
