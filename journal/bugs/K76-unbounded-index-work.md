# K76: One overwrite or truncate visits every extent that it replaces (open)

- **Found by:** reading the code; see [bounded-reads.md](../bounded-reads.md)
- **Suspicion:** That work stalls the event loop and causes a failover.
- **Attempt:** Real servers with default settings, on a loaded machine, one run each. Each stripe had 4,194,304 extents of one byte, the most that a write can replace.

| Call | Longest iteration | Failovers |
|---|---|---|
| Overwrite of one stripe | 139 ms | 0 |
| Concurrent overwrites of eight stripes | 151 ms | 0 |
| Truncate of one stripe | The whole call took 110 ms | 0 |
| Truncate of 32 stripes of one group, with 524,288 extents each | The whole call took 92 ms | 0 |

- **What remains:** The work of a truncate grows with the file's pages in one group. In a store with `max_page_extents = 4`,
  it took 131 ms of CPU for 200,000 extents, and 2.6 s for 2 million (one run, loaded machine). Default pages are 256 times as
  large, so by extrapolation a stall of 1 s takes 200 to 400 million extents of one file in one group. Removing the pages in
  steps, as a deletion does, needs reads, scans and snapshots that know of a partly applied tombstone, and was not built.
  The last page of a backfill has up to 100,000 applied entries, and was not measured.
- **Test:** `PagingTest.KnownFailureTruncationRemovesAllPagesInOneCall` shows the unbounded work, but no failover.
