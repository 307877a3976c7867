# N228: holders serve no reads while there are too few failure domains (open)

**Found by.** An independent test of the operator's tools. Release 0.3.0 has the bug too.

**Symptom.** Six servers in two racks stopped 0.3 s apart, and one rack was removed. About 60 of 96 groups served no reads until a second rack was added. Nothing was lost.

**Cause.** The remaining member of those groups is an empty spare. A read-only epoch needs a complete member, and only a writable one copies from the holders.

**Not fixed.** Neither of two designs was built. A read-only member could backfill, but it is the same server for all groups, so their data would not fit.
A complete holder could serve if all later epochs are empty. But sealing and planning assume that each read-only member belongs to the last writable epoch, and one write during the outage would defeat it.
The general case needs the merged reads of [K33](K33-merge-without-space.md).

**Test.** `StaggeredShutdownTest.KnownFailureHolders*`.
