# Deterministic simulation

## Problem

The models behind W1-W14 and R1-R12 covered ordering and replication separately, for one group.
Nothing covered both together with compaction, paging and the namespace, in the production code.

## Decisions

- **An event queue, with seams at byte streams and files.** Idle time is free, and a connection is
  one allocation with no buffer while idle. A million connections, with their production state and
  the history, took 6.7 GB.
- **Bursts instead of steady load.** Failover needs seconds of virtual time, and steady load would
  put thousands of calls into each. Workers start together every 50 to 400 ms, and most faults are
  timed into a burst or triggered by a message. A seed averages 390 calls, 54,000 events, 11 virtual
  seconds and about 0.1 s of CPU (rough: the machine was shared).
- **One cluster-wide disk fault budget.** A budget per group would have to follow groups as they
  move. At most `replicas - 1` damaged servers between repairs implies P7 for every group, at the
  price of never damaging two unrelated servers at once.
- **A process per seed**, not threads: probes and the log sink are process-wide, and an abort must
  name its seed.

## Bugs that the seeds found

The scripted scenarios found only the first of these.

| Rate | Bug |
|---|---|
| Every seed | Two types named `ldfs::RangeContents` broke the one-definition rule. Optimized builds crashed on each read; the sanitizer build passed. |
| 6 in 2,000 | Two concurrent drains both passed their check, and left fewer servers than replicas. |
| 3 in 3,000 | If a holder had an epoch's committed records and a spare its tail, nobody covered the versions past the end index. The group read as lost after one disk fault. |
| 2 in 10,000 | Two pieces of one read in one group, on both sides of a truncate, gave zeros up to the old size. |
| 1 in 10,000 | A removed server became a spare. Its disk counts as lost while it is down, so its crash plus one wiped disk gave `EIO`. |
| 2 in 10,000 | A scrub failed when a holder dropped its copy meanwhile. |
| 1 in over 20,000 | A member that had not yet heard of an unlink backfilled from one that had, and served the file as zeros. Scan pages now carry the deleted inodes. |
| 10 in 10,000 | `ENOSPC` for up to a second after another user had freed the file system. |

Three failures were wrong expectations of the liveness check. A disk operation outlasted the slow
disk fault in which it began. Files left by failed replacements took three times the planned space.
A full cluster that lost a group's only complete copy had no space to merge the partial ones; that
is a real limit, and loses nothing.

## Do the tests detect broken rules?

Thousands of seeds passed almost at once, which could also mean weak tests. So ten rules were
removed from the production code, one at a time. The rows with 100, 14 and 7 failures, the end index
and the applied table lookup were measured only before the changes to the swarm described below.

| Removed rule | Failed seeds of 800 | Caught by a scenario |
|---|---|---|
| The primary waits for its own disk | 100 | yes |
| Holders stay until all members are complete | 37 | yes |
| A tail copy is synced | 14 | no |
| A read-only epoch refuses undecided records | 7 | no |
| One restarted member cannot fix the end index | 6 | yes |
| Reads are confirmed | 6 | yes |
| An append cancels earlier tickets | 0 | yes |
| The applied table is consulted | 0 | yes |
| The applied table is backfilled | 0 | after adding a W1 variant |
| A failing call waits for its ticket to expire | 0 | after adding a W8 variant |

The last four mostly give histories that P1-P8 allow (an `ESTALE` instead of a success, or a failed
write that replaces a concurrent one), so the scenarios have to guard them. After the first round,
the swarm gained held write messages, partitions that keep a client with a deposed primary, and a
reader with a 50 ms timeout; before, all of a client's workers could wait out a fault and observe
nothing.
