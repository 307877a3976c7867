# N226: Adding servers to a full cluster deadlocked the moves

- **Found by:** an independent test of the operator's tools
- **Symptom:** After two servers joined six full ones, one of them filled up, the old ones freed nothing, and writes kept failing with `ENOSPC` (4 of 9 runs; 0.3.0 too).
- **Causes:**
  1. The new capacity brought the usage below 80%, so every full server gave up all its groups. The only spares were the new servers, which
     filled up with partial copies. Those free nothing.
  2. Above 80%, a spare stands in for a full target and the group's backfill is deferred. That also deferred the backfill of a new target,
     and kept the copy that the move should free.
- **Fix:** The 80% count only the capacity of servers that are not full. A full target with a complete copy stays a member while a full
  server that is no target waits to drop its copy.
- **Simulator,** 48 combinations of 4 or 8 servers, 1 to 4 added ones, 2 or 3 replicas and their timing:

  | Version | Deadlocks |
  |---|---|
  | Before | 39 |
  | Only the second change | 24 |
  | Both | 0, and 0 of 72 others with up to 12 servers |

- **Rejected:** Keeping any full target that has room for the group passed too. But one that has missed only overwrites seems to need no room,
  and could never catch up.
- **What remains:** [K37](K37-replaced-disk-of-a-full-cluster.md). If the cluster stays over about 90% full, some moves wait. With real servers of 128 MiB, 12 + 1 and 24 + 2
  left groups moving but took a checkpoint of half of the added space, and 24 + 1 did not. In 0.3.0 none of them took it.
- **Cost:** A full server of a small cluster keeps its old data from a lower usage: one of four from 60%, instead of 80%.
- **Tests:** `FullClusterGrowthTest`. The original cases pass 15 of 15 runs.
