# The log: format, batching and reads

All figures are rough. They were taken on the development machine (virtio disk with a write cache and no
FUA, ext4) while other builds and tests used it, and serve only to choose between designs.

## What a durable write costs

fio, four jobs, direct sequential writes, one run each, in MiB/s:

| Writes per job | Fallocated, unwritten | Written before |
|---|--:|--:|
| 8 × 1 MiB, never synced | 2,052 | 2,985 |
| 4 × 1 MiB, `O_DSYNC` | 1,572 | 1,970 |
| 4 × 1 MiB, `fdatasync` after every 4 | 1,341 | 2,009 |
| 2 × 2 MiB, `O_DSYNC` | 1,758 | 1,856 |
| 4 × 256 KiB, `O_DSYNC` | 956 | 1,290 |
| 16 × 256 KiB, `O_DSYNC` | 1,168 | 1,634 |

One durable 48 KiB write takes 296 µs in an unwritten file and 214 µs in a recycled one. So the batch size
matters more than the depth or the kind of sync, and recycling is worth 5 to 50%.

Then `store_benchmark`: four stores, each with 128 records of 47,008 bytes in flight. Medians of seven
1 GiB runs in random order, with the range:

| Variant | New directory | Recycled segments |
|---|--:|--:|
| fio, 8 × 1 MiB, never synced | 1,349 (1,039-1,675) | 1,473 (1,256-2,178) |
| fio, 6 × 1 MiB, `O_DSYNC` | 1,272 (1,167-1,885) | 2,048 (1,365-2,327) |
| `RWF_DSYNC`, 1 MiB batches | 1,206 (991-1,526) | 1,319 (1,056-1,694) |
| `RWF_DSYNC`, 2 MiB batches (chosen) | 1,207 (856-1,580) | 1,459 (1,140-1,702) |
| `RWF_DSYNC`, 3 MiB batches | 1,278 (1,022-1,869) | 1,377 (1,177-1,952) |
| Unsynced 1 MiB batches and one `fdatasync` loop | 1,164 (946-1,511) | 1,282 (999-1,432) |
| 2 MiB batches, huge pages for `malloc` | 1,309 (1,001-1,583) | 1,511 (1,146-1,581) |

The noise exceeds every difference. In three earlier runs the chosen variant reached 75 to 102% of
unsynced fio. The shared `fdatasync`, which I expected to win, showed no gain and needs more state, and 64 MiB
segments showed none over 16 MiB. Huge pages deserve a measurement on a quiet machine.

With 1 MiB batches: write amplification 1.007; p99 at 2.1 to 2.7 times the median; one record alone 270 µs
(recycled) or 360 µs (new); one store on tmpfs 2,500 MiB/s (new) to 5,900 MiB/s (recycled); 470-byte
records 550,000 to 690,000 a second over four stores, at an amplification of 1.34, which is mostly the header.

Free segments are removed after 10 s, because servers can share a file system. The cost is that a site
that deletes a checkpoint long before it writes the next gets the "new directory" column.

## No batch header

A batch header is a single point of damage for everything in its batch. Instead each entry starts with a
marker derived from a secret and the segment id, so recovery finds the next entry with `memmem`. It never
has to decide where the log ends: it takes every valid entry, and a restarted process starts a new
segment, so stale batches behind a torn one cannot be mistaken for newer ones.

Splitting records into chunks solved three problems at once. Segments fill exactly, also when a record is
larger than a segment. A small read of a 4 MiB record reads 128 KiB. And since the index holds each chunk's
checksum, a 47 KB record needs no checksum pass in the store when it is written: the client's is reused.

## Reads

fio read 2,203 MiB/s sequentially, but 1,275 MiB/s in random 48 KiB reads and 1,907 MiB/s at 192 KiB, so
reads must be merged. The reader keeps 16 reads in flight and extends each over its queued neighbours.
Reading only every second group, with 64 readers per store, gave 1,260 to 1,980 MiB/s in 19 runs, and an
amplification of 1.02 in the one that printed it.

That result was misleading. The benchmark writes a stripe's records consecutively, but real ranks drift
apart: a cluster's restore of 45,683 records by 200 readers merged almost nothing. Now a batch is sorted
by group, and a miss prefetches the contiguous extents around it, up to 1 MiB, for as long as 80% of the
prefetched bytes get used. The two changes were measured only together, in alternating runs at a load average
of 150. The read counts are the device's, so they include other programs:

| | Disk reads | MiB/s |
|---|---|---|
| fio, sequential | | 1,271; 975; 1,193 |
| Merging only | 50,242; 65,314; 54,405 | 818; 535; 712 |
| With sorting and prefetch | 39,659; 31,053; 29,616 | 681; 639; 878 |

Not tried: putting the primary's groups first in each batch, and prefetching the group's next stripes. Both
should lengthen the runs. The second would waste reads on block-contiguous files.

The first reader was an elevator. A request just behind a sequential restore waited 2.3 s, for the whole
sweep. Requests are now served in order of arrival and merged in both directions.
