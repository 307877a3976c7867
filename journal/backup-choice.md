# A choice between two backups

**Problem.** A record waits for one fixed backup, however long its queue. In the traffic model a primary that
picks the least loaded of all its partners gained 17% ([slow-servers.md](slow-servers.md)), but its failover would
have to seal and merge every partner. This is the smallest design that keeps P1 to P8. It is model-checked, and not built.

## Design

A group has a primary and two backups, in three failure domains. The primary stores every record and sends
it to the backup with the shorter queue. There are still two copies.

| Rule | Reason |
|---|---|
| **Commit** in index order, once the primary and one backup have the record durably. | An epoch then still ends at one index. |
| **Seal** the primary, or both backups. | Either set meets every pair that can commit. |
| The **end index** is the end of the contiguous run in the union of the sealed logs. | Each backup's log has gaps. |
| The primary **confirms** a read with either backup. | Every seal includes the primary or that backup. |
| A backup **reads** only versions that the primary has named after the read arrived. | It cannot know what the other backup has. |

Fences, tickets and the applied table are on the primary, and do not change.

## Model check

`tests/models/backup_choice.pml` has two records with reordered messages, two readers, one epoch change and
the loss of any one disk. Spin finds no violation in 5.8 million states, and one when any of the five rules is dropped.

It leaves out restarts on old disks, a second manager, the tail copy and backfill, and three replicas. A seal
counts only from a member that still has its boot id, as today; how a restarted backup counts needs its own model.

## Gain

`bench/traffic_model` on 16 servers and 12 client machines with 4 cores each, 1,000 writers, three alternating runs
of 10 s. The network is a software tunnel, and the machines differ by up to 2 times.

| Backup | MiB/s | Median against fixed |
|---|---|--:|
| Fixed | 2,107, 2,197, 1,963 | |
| The better of two (`--two-choices`) | 2,289, 2,353, 2,528 | +12% |
| The best of 15 (`--least-loaded`) | 2,412, 2,412, 2,611 | +14% |

Two choices keep most of the gain. By the means the gains are 14% and 19%, and single pairs of runs give two choices 7% to 29%, so
three runs do not settle on which side of 15% it lies. The traffic model is optimistic: it commits out of order, and its baseline has no
balancer.

## Costs

- **No backup is complete.** After a primary fails, its successor must fetch half of the group from the other backup
  before it may serve. A server is the primary of 31 GB of one 2 TB checkpoint on 64 servers, so that is 16 GB for
  each retained checkpoint, where a failover copies only a tail today. This decides against the design as it stands.
- The remedy is a primary that is complete in its index only, and fetches payloads when they are read. Headers would go to both backups
  without delaying the commit, and a failover would merge only the last ones. That needs extents without
  a payload in the disk format, and new rules for scrub, repair, compaction, space credits and the release of holders.
- A paused backup still blocks a group that has a record there, because commits are in order. A second transmission
  would end that, but lost 14% when tried. A paused primary blocks as today.
- If the primary and either backup are down, the group waits. That is two of a server's partners instead of one.
- A backup can serve only half of the reads, after a lookup on the primary.
- It needs three failure domains, and a fourth for a spare.

The next step is in-order commit in the traffic model, to see how much of the 12% remains.
