# List I/O

## Problem

Models write ranges of a few hundred bytes with real gaps between them. Each range was a request, a record, a replication
message and an applied-table entry, so one client wrote about 100,000 per second.

## Design

A piece is a list of ranges within a stripe, and a single range is a list of one. So there is one write path and one read
path, and the ordering rules did not change: only "overlaps" did. Conflicts use the exact ranges. Using the bounds would
have made interleaved ranks conflict on every call, and given them `ESTALE` after a failover.

Three indexes were considered, and only the last was built:

| Index | Verdict |
|---|---|
| One entry for the bounds, with the table on disk | Entries would overlap, so a conflict check would read payload, and the live bytes of a segment would be unknown. |
| Sources and 16-byte ranges in memory | A quarter of the memory, but every user of a page would change. Loaded pages are a bounded cache anyway. |
| One 72-byte entry per range in memory; sources and ranges only on disk | Backfill, repair and compaction still see plain extents. A list merges into a page in one pass. |

The wire table has 8 fixed bytes per range, so it is searched in place, and a frame's size is its memory. The log packs it,
since otherwise a segment of 8-byte ranges would be half garbage and be compacted at once. The packed ranges are a chunk of
the record's body, which left the log header and the snapshot as in version 1.

## Figures

Ranges and gaps of 8 to 512 bytes, 4 servers with 2 copies on one disk, an idle 32-core machine, three alternating runs of
`list_benchmark` with 2 million ranges (150,000 for 0.1.0). A backfill may have been running. Millions of ranges per second:

| Case | Write | Read |
|---|--:|--:|
| 0.1.0, `ldfs_run_list` | 0.11 (0.06-0.11) | 0.06 (0.05-0.08) |
| `ldfs_run_list` | 2.2 (1.6-3.4) | 3.6 (3.5-3.7) |
| One mount, 1 rank | 2.2 (2.2-2.4) | 3.2 (3.2-3.5) |
| One mount, 8 ranks | 3.8 (2.5-3.8) | 7.0 (6.1-8.2) |
| One mount, 32 interleaved ranks | 1.7 (0.39-2.8) | 2.7 (1.7-4.9) |

Interleaved ranks are the worst case: a request has only 63 ranges, and each is merged into all of its stripe's pages. Six
later runs with no backfill wrote 1.6 to 2.0 million and read 4.4 to 5.4 million.

## What went wrong

- A frame's checksum leaves out every buffer of 2 KiB or more, on the assumption that it is payload. So a long table
  first travelled unprotected. No test noticed; reading the format's documentation did, along with a frame limit that the
  largest list exceeded.
- The reserve assumed that the index is at most a quarter of the log. For single bytes it is nearly three times the log, and
  32 such lists filled a small disk so that no snapshot fitted. A list now holds its index's space until the snapshot.
- 160 seeds of the model test passed, and 2,400 found three more faults. A list read of nothing but holes loaded the same
  pages forever. With more pages than before, compaction of index segments stopped after one round, and under a tiny
  memory budget it gave each moved page a padded snapshot of its own.
- The first benchmark with 8 threads ran for minutes. Seven of them found the attachment to the mount in progress, and sent
  their whole lists through the kernel.

## Cold restore: still missed

A read now also prefetches the file's next stripe in its group, on a credit of its own, and prefetched chunks are no longer
copied. That hides latency, but the reads stay small: 28,100 for 2 GiB with four shards, against 24,700 in 0.1.0. The records
of a stripe arrive at different times, between those of groups for which the server is a backup.

Reads from backups made both copies prefetch a stripe: 2,700 to 3,000 MiB from the disk for a restore of 2,048. Without
read-ahead on backups it is 2,300 to 2,400, and before reads went to backups it was 2,150.

fio on the benchmark's disk suggested that depth cannot reach 0.85 (six runs, MiB/s):

| Sequential, 256 KiB | Random 48 KiB, 100 in flight | 256 in flight | Random 96 KiB, 256 in flight |
|--:|--:|--:|--:|
| 2,385-3,167 | 1,547-2,191 | 1,462-1,955 | 1,714-2,142 |

An experiment with other prefetch depths and gap sizes was spoiled: restarting the servers between its cases caused a
backfill. It did show the remedy. Once the backfill had rewritten the data in key order, a restore took 7,400 to 10,800
reads for 3 GiB and ran at 2,435 to 2,723 MiB/s, or 0.80 to 1.06 of fio. So the layout has to change: separate logs for a
server's primary and backup groups, or sorting in idle time at the cost of writing everything twice. Neither was built.

The experiment was repeated with the manager restarted too, which caused no backfill. 3 GiB, 100 readers, three
alternating runs, each against its own fio:

| Variant | MiB/s | Of fio | MiB from the disk |
|---|--:|--:|--:|
| 0.1.0 | 1,863-1,937 | 0.64-0.66 | 3,206-3,213 |
| Next-stripe prefetch and reads from backups (six runs) | 1,802-2,196 | 0.66-0.81 | 3,201-4,064 |
| Without the next-stripe prefetch | 1,855-2,073 | 0.68-0.82 | 3,200-3,232 |
| Without reads from backups | 2,044-2,432 | 0.83-0.87 | 3,190-3,203 |
| The same with 3 stripes ahead, 2 reads in flight per shard | 1,981-2,144 | 0.76-0.84 | 3,172-3,191 |

So my conclusion from fio was too pessimistic: the prefetch gains about 15%, and reads from backups take that away. Presumably
its hits make a server with a queue look slow beside the others, and each diverted read wastes a prefetched chunk.

## The store's CPU time

`store_benchmark --stores 1 --record-bytes 470 --records 500000 --writers 1000` on tmpfs, CPU seconds in three runs:

| | Write | Reopen | Read half |
|---|--:|--:|--:|
| 0.1.0 | 0.65-0.70 | 0.56-0.58 | 0.73-0.85 |
| With lists | 0.70-0.75 | 0.69-0.75 | 0.51-0.57 |

The write's profile is flat at 1.4 microseconds a record. In a server that takes 47 KB records, the store's own code has 7%
of the samples, so it was not tuned further.

## Lists that stalled a server

Three lists of 2 million 8-byte ranges, three servers with one thread each, on a loaded machine. Each group could have 65,536
uncommitted ranges, and one loop iteration committed those of all groups. Two thirds of that time were page faults of the
growing index.

| Change, cumulative | Longest iteration | Groups that failed over |
|---|---|---|
| None | 0.14 to 0.65 s | 32 |
| Primary and backup commit 16,384 ranges between two polls, one group at a time | 0.06 to 0.4 s | 0 to 32 |
| The primary instead orders only 32,768 ranges for the whole shard | 0.03 to 0.055 s | 0 in 4 runs |

Pacing the primary's commits left the records waiting, so its disk looked stalled, and the epoch change then committed all of
them in one step. A backup serves many primaries, so it keeps its budget, and holds new records until it has caught up.
The shard's limit ignores records older than 250 ms, so that a stalled group does not stop the lists of the others.
