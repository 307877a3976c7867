# N302: a write to a full server timed out instead of getting ENOSPC

**Found by.** Seed 13004766 of the swarm. Seeds 9116586 and 31050432 of earlier commits had the same symptom, and were not traced.

**Cause.** A write gets `ENOSPC` just before its timeout if the group has admitted nothing for 6 s of reclamation. A write of the namespace journal, which may use the reserve, restarted that time.

**Fix.** Such writes no longer count. `NoSpacePolicyTest` tests it. On those 2 MiB servers, single writes still wait for seconds of compaction.
