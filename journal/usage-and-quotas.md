# Usage and quotas

## Problem

One user's `dd` gave every other job `ENOSPC`, and no command said whose data it was. Only the servers see writes, only the managers know owners and directories,
and a write must not wait for a manager. The cost had to follow the changes, at 1,024 disks and 100 million files.

Unless they have a figure, the options below were rejected by reasoning, and not built.

## Totals for trees

| Option | Assessment |
|---|---|
| Project ids, inherited from the directory | A create changes two totals. But only empty directories can get a quota, a rename between projects gives `EXDEV`, quotas do not nest, and `du` must walk the tree. |
| **A total in every directory** | A create changes one total for each ancestor. `du` reads one key, any directory can get a limit at any time, and a move costs its depth. A frame holds only the last write of a key, so concurrent creates share the journal's bytes. |

The charge is derived from the inode records that a transaction has written, in one call, and not added to each request. That covered hard links, `chown`, replacing renames
and the recovery's repair without further code. Because it is idempotent, it is the upgrade too.

In a profile of the leader under creates at depth 2, charging took 11.6% of the main thread. The largest part was reading accounts, at 6.9%, which included a lookup of the new file's account.
That lookup always misses the cache, and is now skipped.

An unlinked file keeps its bytes charged, also to its last directory. Releasing them at the unlink would let `rm` of a running job's log lift the limit for that job. The price is that
the space returns only with the deletion, and that a removed directory's account lingers.

## Finding the changes

| Option | Assessment |
|---|---|
| A table of bytes for each group and inode in the store | Adds work to each write and a stored format. A new leader must request everything. |
| The reports of modification times | They are for each shard, not each group, and lose the last 250 ms in a power loss. |
| The leader queries each changed file's groups, and stores one number | No rows, but one line appended to a large log asks 8,192 groups, one unavailable group blocks the file, and files of earlier releases have no stripe bound. |
| **Poll each group for the files with versions above a stored one** | The index already has each page's highest version and live bytes. Servers keep nothing, and every failure is repaired by the next poll. |

Visiting all page descriptors in each poll would have grown with the stored data, about 100,000 for a full disk. A set of recently written pages, filled by the snapshot, avoids that and leaves the write path alone.

One key for each file and group would be one for each MiB of medium files, 20 million for a checkpoint with a file for each rank. Consecutive stripes are in consecutive groups,
so run-length encoding gives a dense file at most five runs in one key.

Saving a group's version after every poll would never come to rest, because the journal's own records raise it. It is saved only after a poll that listed a file.

## Enforcement

The first design listed blocked inodes only, and refused opens for writing. That breaks `truncate` and `: > file`, which are how users free space. With opens allowed, each
existing or already open file would have had its own second of overshoot. So the capability names the limited ancestors, and the list names users and directories. Lists of inodes remain for outdated capabilities.

The metrics label a directory with its inode. A path would be easier to read, but the endpoint has no authentication and promises to show no names.

## `st_blocks`

The managers' value lags, and `tar -S` takes 0 blocks as proof that a file has no data, while `cp` looks for holes only if the count is already low. So `stat` counts on the servers.
An exact count of a checkpoint that is being written would scan about 50,000 extents in each group for each `stat`; past 8 dirty pages the file counts as dense, which it normally is.

## Figures

An otherwise idle virtual machine with 32 AMD EPYC cores, 4 servers and 1 manager on tmpfs. Commit `5d8e316` and `606b5ec` with the skipped lookup ran alternately, four times each.

| Measure | Before | With usage |
|---|--:|--:|
| Checkpoint of 6 GiB by 256 writers, in MiB/s | 2,692 (1,137-3,288) | 2,877 (2,217-3,264) |
| Creates a second, 800 at a time, at depth 2 | 36,568 (26,906-39,905) | 31,219 (27,183-33,874) |

The checkpoint shows no loss, but the host was noisy, and these runs could not detect one of a few percent. Creates lose about 15%, which agrees with the profile.
In the same runs, [the suite](../docs/internals/benchmarks.md#quotas)'s checkpoint beside a full user had 1.06, 0.77, 0.88 and 1.05 times the rate of the one before it.
In the two low runs the machine waited 42 and 11 s for its host's CPUs, against 1.5 s in the others.

## Verification

- The swarm compares each file's usage with the servers' count after the last power loss, and requires 0 after the deletion. With tombstones left out of the listing, 5 of 24 seeds failed.
- Its first runs failed for the dishonest client's files. They have bytes past their stripe bound, which no read returns. Those take space, so they stay charged.
- A cluster of release 0.4.0 with 48,000 files of 100 bytes and a checkpoint was killed and upgraded. `ldfs du` was exact 0.3 s after the cluster served (one run).
- The first poll after a restart loads the index pages of uncounted files. That raced with a scrub test that damages unloaded pages, which now counts the usage first.
- Two scenarios of nearly full clusters failed more often afterwards, in small samples. With the collector switched off, one failed for 16 of 150 seeds, and with it for 9: only the schedules had shifted.
