# N720, N721: a divided read ended at a size that the file never had with those bytes

**Found by.** An independent test of recorded histories. One of the clients found N720 too, as N746.

**Symptoms.** With no fault, 0.7% of a follower's short reads ended at a stripe's end inside an appended record (N720). A read that the mount had merged with its neighbours' returned the bytes
from before a truncate, with the length from after it (N721).

**Cause.** One `RangeReader` reconciles its pieces with a size query. The mount's I/O threads and the preload library's concurrent transfers used several readers, and took the lowest of their ends.

**Fix.** A short result now comes from one reader. The mount repeats a divided read on its main loop if any part is short or needs a size query. The preload library keeps the stripes before
the lowest end, and reads the rest sequentially. The same mistake was in a merged list with overlapping ranges, which the client reads in several runs; its members now read alone if it is short.

**Rejected.** Passing the true size from each part: that fixes N720, but not N721.

**Cost.** A preloaded read of over 8 MiB that reaches the end of the file reads up to one stripe again. On a busy mount with over 8 primaries, a read that spans several threads and needs a size query is repeated whole, instead of in part.

**Tests.** `test_short_read_ends_after_a_whole_record` (both cases failed 3 of 3 runs without the fix), and `MergedReadTest.ShortListOfOverlappingRangesLeavesEachMemberWithoutResult`.
The script that found N721, which needs a stalled link, showed 2 wrong results in 20 trials before the fix, and none after it.
