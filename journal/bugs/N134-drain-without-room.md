# N134: a drain of a nearly full cluster is accepted and never ends

**Found by.** An independent test of the operator's tools.

**Symptom.** With 108 MiB of data on five servers of 64 MiB, four groups stayed on the draining server, and the status
did not say why.

**Cause.** The check compared sums over failure domains. Groups move whole, and only to their targets, and two of those
had no room.

**Fix.** The check computes the target table that the drain would produce, and refuses if a server that receives a group
cannot store all of its groups. Data that is written later can still block a drain, so the status names blocked backfills.

**Failed or rejected.** Not tried: moving a group to any server with room. The target table has no way to keep it there.

**Cost.** One computation of the table for each drained server. The check adds 1/32 to each moved group, so it refuses a few
drains that would just fit.

**Test.** `test_drain_of_a_nearly_full_cluster_finishes_or_is_refused`.
