# N940: one slow link fails a checkpoint that fits, on a cluster that is 80% full (open)

- **Found by:** an independent test of the limits, on real processes. Six servers of 256 MiB have links of 150 Mbit/s, and one of those has 10 or 12 Mbit/s. 16 ranks on 4 mounts repeat a checkpoint in calls of 2 MB.
- **Symptom:** Writes get `ENOSPC` or `ETIMEDOUT` after about 60 s. At one `ENOSPC` the health was `ok`, the slow server had 129 MiB available, and another had 1.9 MiB. No byte was wrong.

  | Checkpoint, in percent of the writable space | Failed runs | Simulator: seeds with `ENOSPC` |
  |---|--:|--:|
  | About 80%, with `O_TRUNC` | 2 of 4 | 12 of 12 |
  | Two of 42%, with a rename | 1 of 5 | |
  | About 30%, with `O_TRUNC` | 0 of 1 | 0 of 12, with the slow link at 1/30 |
  | About 80%, with equal links | | 0 of 12 |

  The simulated cluster has 1/16 of the capacities and rates. There the first checkpoint fails already; on real processes it was the fourth.
- **Probable cause,** from the code and the logs: The slow server stays evicted until another server is already full (`can_replace` in `control/eviction_table.cpp`), so the spares take more than they can hold. A write to a full spare then waits until the slow server has copied the group back (`return_borrowed_space` in `control/role_balancer.cpp`), over a link that new writes and other backfills share.
- **Status:** No fix was attempted. To try: end the eviction while the spares still have room.
- **Test:** `SlowLinkCheckpointTest.KnownFailureCheckpointThatFitsGetsEnospc`.
