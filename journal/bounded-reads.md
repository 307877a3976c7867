# Bounding reads, scans and applied tables

## Problem

In 0.1.0, 64 readers of 1 MiB written in 8-byte records caused 354 failovers, stopped readers took 1.5 GiB, and 100,000
ended sessions stalled a server for 1.2 s. In each case a limit counted payload bytes, while the work depended on something else.

## Reads in slices

A read of 131,072 extents must yield to the event loop, and still be atomic. The options, of which only the last was built:

| Option | Verdict |
|---|---|
| Hold back commits to the range | A slow read stalls its group's log. |
| Repeat the read if the range changed | It never ends on a busy stripe. |
| Copy-on-write pages | Each read pins all of its pages and segments: 300 MB for a 4 MiB stripe of single bytes. |
| Apply each commit to the read's buffer too | The payload is in memory at its commit, so the result is the state at the end of the read, and nobody waits. |

A read first tries to be one slice, which a restore always is. It then copies nothing and observes nothing.

The cost of a slice, a scan page or a compaction batch counts each distinct chunk whole, plus a constant for each extent. A scan
of 1-byte remnants of 128 KiB chunks used to count them as 257 bytes each. Compaction made the opposite mistake, and counted
a chunk once for each of its fragments: 18 MiB of reads in the test, now under 2 MiB.

The first buffer returned a final hole as zeros. That is the same to a client, but the read of an append's overhang takes the
fragments for data, so the hole is left out again.

## Memory of replies

The old limit ended when the store returned, so replies that waited for a confirmation or a stopped client were not counted. Counting
them lets stopped clients take all of the memory. Hence equal shares in turn, and closing a connection that holds memory and makes no
progress for 1 s while others wait. A slow client that does receive is never closed, so enough of them can slow other readers.

## Applied tables

Any expiry used to visit and rewrite the whole table, in all groups at once. Entries are now kept in version order and stored in
blocks of 512. After 100 more sessions on a full table, a snapshot writes under 256 KiB instead of 7.4 MiB. A block is not rewritten for
each entry that a low-water mark drops, since recovery drops it again. The blobs have the same encoding as before.

After 68,130 real sessions that each wrote to all 16 groups of one server, its longest iteration was 144 ms, at a load
average of 80 on 32 cores.

Removing a session's entries at a clean disconnect would take a record in each of its groups, and would not help after a crash. A
budget for all tables does both jobs. Early expiry is safe: it can only turn an undecidable retry into `ESTALE`.

## Not bounded

The conflict check and the commit of one write still visit every extent that it replaces, with their pages loaded. A truncate
removes its group's pages in one iteration. The last page of a backfill carries the whole applied table.
