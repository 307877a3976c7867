# The index under scattered insertions

## Problem

The roofline's workloads have small indexes, in which the index takes 3% of the servers' time. In the target job a shard has up to 800,000 extents, and the ranks insert all over them. A
program that writes 786,432 records of 47,008 bytes in lists of 96 that each span the file, to two servers with one shard each, took 1.73 s/GiB, against 0.78 for
lists that advance together. The causes:

- Each snapshot, after 256 MiB of log, found nearly all pages dirty. For each entry it took 87 ns to sum the bytes by segment in a B-tree, 35 ns to encode, and 47 bytes of disk
  writes. That cost grows with the square of the checkpoint's size.
- Each insertion moved half of a page that was in no cache.

## What failed

Both were measured on 1,000 pages, in ns for each range, with one range and with 32 for each page.

| Variant | Search | Insertion |
|---|--:|--:|
| Binary search, and a merge through a temporary vector | 578-640; 156-169 | 2,850-2,946; 543 |
| A search without branches that compares 3 entries in a step, and moves in place | 778-880; 347-409 | 2,644-3,464; 826-1,144 |
| The same with 7 entries | 578-730; 264-345 | 2,222-3,217; 679-791 |

I expected parallel loads to hide the misses. Speculation in the binary search does that already, and the insertion's cost is the memory traffic, which
neither variant lowers. The patch is [experiments/index-wide-search.patch](experiments/index-wide-search.patch).

Two options were rejected without a measurement. Pages of 128 entries would need 650 MB of descriptors for a full 7.68 TB disk. Rarer snapshots would lengthen each restart.

## Changes

1. The sum by segment uses a radix sort.
2. A page keeps up to 96 recent entries in a second sorted vector, which a read merges. Writes query both.
3. A clean page stays clean while its new entries replace no bytes and are at most a sixteenth of it. Snapshots store them as updates, which the
   format has for unloaded pages, so recovery did not change. They count exactly, so no space waits for a merge. The snapshot files are preallocated for them, because a full file system must not block a snapshot.

That program then took 1.22 s/GiB instead of 1.73, and wrote 1,153 MiB/s instead of 1,001. Each is one run on a loaded machine. On an idle one it took 1.12, 1.12 and 1.01 s/GiB, at 1,703,
1,701 and 1,921 MiB/s. Without the changes it took 1.66 at 1,155 MiB/s; two further such runs were cut off by the time limit of the series.

The three were timed together. In the profile, the sum by segment fell from 15% of the samples to 1%, the encoding from 6% to 2%, and `memmove` from 10% to 5%, of a smaller total.
Three binary searches for each record, on cold pages, remain at 5%.
