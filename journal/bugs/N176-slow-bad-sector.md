# N176: A bad sector whose reads fail slowly failed a restore

- **Found by:** an independent test of the core
- **Symptom:** Each read of one block gave `EIO` after 15 s, or hung. The restore timed out, although the other copy was intact.
- **Cause:** The server read the block five times before it asked another copy, and no read had a time limit.
- **Fix:** After 3 s it reads the index again, and fetches those versions from the other copies, as a repair does. The first
  complete result wins. If that is the peers', it scrubs the group in the background, which finds and repairs the block.
- **Second fix:** While hung reads held all slots, each read that the peers had answered left its request in the queue for ever.
  Cancelled requests are now dropped whenever the queue has doubled and grown by 1,024.
- **Third fix:** Each read of a hung block kept one of the shard's 64 read slots and its share of 8 MiB, so repeated reads stopped all reads of the shard. A stalled read now gives up its slot.
  Its blocks are read chunk by chunk, so that intact neighbours succeed, and a request for a chunk that hangs again joins that read.
- **Fourth fix:** A read waited for a stalled index page, although each page is stored twice. The server now reads the second copy, and stores the page again.
- **Rejected:** A timeout that counts as damage: an overloaded disk with the only copy would give `EIO`. Taking the disk
  out of service: without a spare, one sector would stop all writes. Joining any hung read: it is merged with intact neighbours.
- **What remains** (`SlowSectorTest.KnownFailure*`; timeouts, no wrong answers):
  - A read waits if both copies of an index page stall. Without the index, the server does not know which versions to fetch.
  - A read that never returns blocks that shard's background repair. The scrub would have to skip the block without counting it as damage, and so would the compaction of its segment.
  - Only 192 stalled reads, or 24 MiB, give up their slots. That bounds the memory.
- **Cost:** A timer for each read that waits for the disk. A stalled read causes reads on peers, and a background scrub; see [N211](N211-peer-reads-on-busy-disks.md).
  A request that has joined a stalled read waits for it or for the peers, even if a new disk read would succeed.
- **Tests:** `SlowSectorTest`, `PagingTest.CancelledReadsDoNotAccumulateBehindHungReads`. The original case restores in 3.1 s.
