# N803: a recovery ended the journal before the mirror's server had answered

- **Found by:** an independent test of the fix of N706.
- **Symptom:** The managers' data was lost, and both members of the journal's group had old disks, or an old and an empty one. The mirror's intact server reconnected last. An acknowledged rename was undone with the health `ok`, or an encoded file became unreadable.
- **Cause:** The leader read the mirror, but ignored that a member of it was silent, because the end of the restarted members counted as certain.
- **Fix:** If the group may be rolled back and the leader has no recent cache, it waits until the mirror's end is certain, or each member of the mirror has answered, or is removed or omitted.
  While a recovery is pending, the group counts as possibly rolled back even in a new epoch, which a previous leader may have started on the old disks. That last rule has no test of its own.
- **Cost:** After a restart of the journal's servers, a leader with an old or empty cache also waits for the mirror's server. If that is lost, it needs `ldfs server remove`, as the leader's message says.
- **Test:** `LateMirrorTest.RecoveryBesideTwoOldDisksWaitsForTheMirror`, with pauses of 1 s to 10 minutes. Each fails without the fix.
