# N761: a moved group loses the times of its records

**Found by.** An independent test of [record times](../record-times.md), before their release.

**Symptom.** A delayed overwrite or truncate got `ESTALE` from data that was seconds older, if its group moved and all servers then restarted. A clean stop moves groups, so it sufficed.

**Cause.** A new member kept the times that it had copied only in memory. Its store dated the backfilled records by the next snapshot.

**Fix.** The member gives its store the copied receive times, when it joins and when it has fetched the ages. The store marks them as bounds, so that none counts as the start of a truncate.

**Test.** `RecordTimesTest.CallsThatSpanAMoveOfTheGroupReplaceOnlyOlderData`.
