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

## The first 100,000 seeds

Seeds 0 to 99,999 all pass on commit dc64b48: 39.6 million calls in 299 virtual hours, which took
16 minutes with 16 jobs. Three seeds deleted orphaned files, and resends met an expired entry 39,745 times.

Each fix changes the traces, so the partial runs before the full one covered about 150,000 different
runs. Six failed, from five causes. None lost or misread a byte. Each now has a scripted test that
failed before its fix.

| Seed | Symptom | Cause and fix |
|---|---|---|
| 17028 | A full group stayed read-only; after a restart, reads of its undecided tail timed out. | On the direct route a backup released a record's credit on arrival, and granted that space again while the record waited for its payload. The first guess, backfill taking the space, was wrong. Such records now keep their space. |
| 23680 | The same, from a truncate. | Garbage in index segments counted against the log's reserve, although the internal reserve is set aside for it. A waiting record may now use that part. Compacting the index until the reserve returns would not end, because each round creates index garbage. |
| 18604 | `ENOSPC` after the file system had been freed. | A segment allocation saw it full during the 1 s sleep between two maintenance passes. Low space now shortens a sleep that has begun. |
| 85681, 99042 | `ENOSPC` on nearly empty disks. | The primary believed the last grant of a process whose host had lost power. A full backup's connection is now probed. |
| 73908 | A scrub found different replicas after an accepted data loss. | It compared the partial copies of discarded files. It now skips them. |

**Still open.** If an ordered record fits on too few servers, its group is read-only until files are
deleted, and once the primary restarts the record's range is unreadable for that time. Reading the code
shows two more ways there, which no seed hit: backfill ignores granted credit, and a broken connection
releases the credit of the records in flight.

The four fuzzers ran for 10 minutes each under asan and ubsan without a finding: 815,000 frame, 3.5 million
message, 64,000 log and 78,000 index inputs. libFuzzer kept the last two below 81 bytes, so they ran 10 more
minutes with `-len_control=0 -max_len=1024` (45,000 and 83,000 inputs).

## Independent reviews

**Deleting orphaned files on `ENOSPC`** had weakened the liveness check: any orphan, even an empty one,
excused the error, and it was deleted unread. A permanent leak would still have failed the last phase,
but late reclamation would not. Now all files are read first, and the fullest server's live bytes must
be at least half of its capacity and at most the total size of the files.

**Early expiry of applied entries** cannot apply a resend twice. Every expiry raises the expired version,
which is checkpointed with the entries and backfilled with the coverage, and a write's version is above
its fence. Replicas may expire different entries, but only the primary consults its table. One flaw gave
a needless `ESTALE`: an epoch's tail commits after the outage, which aged all entries by the outage's
length. Closing an epoch now restarts the period. No scenario had resent an expired write; W1 now does,
after a restart, a failover and a backfill.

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


## Scale run of release 0.1.0

| Phase | Calls | Longest call (virtual) | Requests to managers | Connections |
|---|---|---|---|---|
| 4,000 opens with `O_CREAT` | 4,000 | 15 ms | 8,000 | 1,032,608 |
| Checkpoint | 512,000 | 2 ms | 0 | 1,032,628 |
| Overwrite with shifted ranks; one server loses power | 512,000 | 1,045 ms | 0 | 1,030,550 |
| Restore | 4,000 | 201 ms | 0 | 1,034,598 |

## Seed 71013

Of seeds 0 to 99,999 at ab9ac59, this one fails: an empty file "that was not unlinked is missing". Its trace has two successful unlinks of inode 25. By reading, the
run's cleanup unlinked a log's path, waiting openers created it again as inode 131075, and a worker's concurrent unlink of that path removed the new file, but was
recorded for the old one. That order is legal, so the harness is wrong, as in seed 9991. It is not fixed, and nobody else has checked this reading.
