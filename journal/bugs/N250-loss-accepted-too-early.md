# N250: `server remove --accept-data-loss` left groups lost

**Found by.** An independent check of the fix of N227, of which it is a regression.

**Symptom.** Two idle servers died 3 s apart, and were removed. The command said "nothing was discarded", and 32 groups became lost afterwards.

**Cause.** A group with the mark of N227 or N84 counted as lost only after a writable epoch had started and its backfill had failed.

**Fix.** Such a group is lost at once if its members' disks are, and its holders are removed or report too little between them. It waits for a holder that is merely down.

**Failed attempts.** The same rule for read-only epochs alone left 3 of 24 groups lost. **Cost.** None known.

**Test.** `StaggeredShutdownTest.OneRequestDiscardsAllGroupsWithoutACopy`.
