# Full and unequal servers, and lost credit

## Credit of a silent primary

Reported: three 4 GiB servers with 39 MiB of live data gave `ENOSPC` while one was paused. Sequential and Zipf overwrites
did not reproduce it, because they free whole segments. A second writer of scattered 8-byte records did, 4 s after the pause
(after the fix: no `ENOSPC` in a pause of 50 s, longest write 1.0 s). It leaves a few live bytes in each segment, so garbage grows
until compaction starts, at 128 MiB of free space. That is also the most that a backup grants, and a recall needs the
primary's answer. So the store saw enough free space, and the writers saw none.

| Option | Result |
|---|---|
| Subtract the grants from the compactor's free space | Not built. The space of a paused primary would stay lost. |
| Close the silent primary's connection | Not built. It releases the credit early, which is the second fault below. |
| Lower the limit without consent (kept) | The counters are cumulative, so a late return of the same credit stays consistent. |

Writes now also wait while a recall is outstanding. A broken connection used to release its credit at once, although the
primary resends what it has ordered; now the next connection inherits it. Backfill and repair leave granted space alone.

## Placement

Equal shares make the smallest server the cluster's size. Shares in proportion to capacity make the largest server the
checkpoint's bottleneck: with capacities of 1:1:2 it would take half of the bytes instead of a third.

| Option | Result |
|---|---|
| Only replace a full member | Not enough. The server loses all of its groups, becomes the emptiest, and takes them back. |
| Weights from the present data, moves while it grows | Not enough. A first checkpoint fills a small server before a move ends. |
| Weights for twice the present data, and at least 64 GiB a server; replace a full member meanwhile (kept) | Unequal servers pay only once they need the space. |

The weights have their own etcd key, so the stored target table needs no migration.

A first version of the fill test, with one 16 KB write at a time into 16 KiB segments, reached 84.6% of what `df` reported.
Each such write is padded to 4 KiB, and compaction ignores up to 4 KiB of garbage in a segment. The test now writes 256 KiB at a time.

## Backfill

Any fixed reserve also stops a returning server of a nearly full cluster from fetching the few records that it missed.
A reserve that follows the source's free space has the same flaw, or shrinks to zero. So the reserve, 1/16, applies only to a
copy that starts from nothing. The cost: a replaced disk of a cluster that is over 94% full stays incomplete until files are deleted.

## When a server is full

The first threshold, 1/64 of the capacity, was below one record on the smallest server of the fill test. Writes then failed while
the server did not count as full, in 8 of 24 seeds. At 1/32, two of the largest records fit on any server of 256 MiB or more.

## Reclamation that is too slow

In 2 of 8,000 seeds a write to a full cluster got neither success nor `ENOSPC` in 10 s. I suspected a livelock, but compaction
made real progress: 4 KiB every 0.6 s, with an index memory of 16 KiB, and two shards split what it freed. A fixed limit on the wait
would give a false `ENOSPC` on a slow disk. So a write that has waited 6 s for reclamation gets `ENOSPC` only in place of its timeout.
