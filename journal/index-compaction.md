# Index compaction on a full disk

## Problem

Simulator seed 17567 (1 MiB disks, 16 KiB segments, small index pages) stayed unhealthy for 180 s: an 816-byte repair got `ENOSPC`,
although index segments held about 300 KB of garbage. A log of every selection showed five causes.

1. **A small round does not converge.** Moving a page rewrites its other copy and its directory block, which is larger than the page here.
   One round with 14 KB of live victims wrote 106 KB. The next round took the emptiest segments, which the last one had just made; in one
   run the same three states repeated without end.
2. **The pause came at the worst state.** After a round that gained no segment, index compaction waited for a snapshot from another cause.
   That is right after the segment count has risen, and a store without space accepts nothing that would start a snapshot.
3. **A lost wakeup.** If that snapshot did come, `needs_selection()` saw no changed segment, and selected nothing.
4. **The threshold.** Index segments needed 40% garbage even at the critical level, and many settled at 39%.
5. **`install()` failed during a round**, which allocates before it frees. The backfill of a wiped disk then waited 8 s, and copied about five extents per attempt.

## Decision

At the critical level an index segment needs 1/3 garbage. If nothing else can be compacted, up to 8 rounds ignore the pause, each with a third of the
unallocated space as its limit. The end of a pause causes a selection. `install()` waits up to 500 ms for a running compaction.

## Options

The store experiment fills 1 MiB with 2,500 to 3,550 records of 16 bytes (22 sizes), overwrites a few 100 times, and counts the idle periods without available space.
Seed runs vary the constants of each option, because one run passes or fails by chance.

| Variant | Idle without space, of 2,200 | Disk writes | Seed 17567 |
|---|---|---|---|
| Before | 160 | 162,000 | Fails |
| The wakeup alone | 100 | 167,000 | Fails |
| And small rounds until the segment count is back at its start | 28 | 183,000 | Passes, by chance: two close variants fail |
| And 4 to 64 small retries, when nothing else can be compacted | 0 to 8 | 214,000 to 302,000 | 0 of 16 pass |
| The same with the threshold at 1/3 or 1/4 | 0 to 8 | 220,000 to 298,000 | 0 of 16 |
| Small retries, and the wait in `install()` | Not run | | 2 of 24 |
| The same, oldest segments first in some or all retries | Not run | | 2 of 24 |
| Large retries, and the wait | 0 to 2 | 171,000 to 182,000 | 14 of 24 |
| The same with the threshold at 1/3 | Not run | | 42 of 42, in 17 to 18 virtual seconds |
| The same with a fixed number of retries, without the wait | Not run | | 24 of 24, in 75 to 191 virtual seconds |

The first guess, that the lost wakeup was the whole cause, was wrong. So was the second, that more small rounds would converge.

## What remains

- The retries are bounded, so that an idle store stops writing. A store whose live index leaves less than the reserves still stays full.
- In the experiment the files peaked at 1.45 MB on a capacity of 1 MiB, and at 1.48 MB with large retries. Snapshots may allocate past the capacity, and
  the reserve does not cover a rewrite of most of such an index. Which snapshots cause the peak was not examined.
- Nothing was measured with the default page and segment sizes.
