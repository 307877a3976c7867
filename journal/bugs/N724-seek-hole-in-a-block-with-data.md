# N724: `SEEK_HOLE` reported a block that had data

**Found by.** An independent test of recorded histories, in 13 of 165 random files.

**Cause.** A server ends a map of data after four index pages. The next page can begin inside a block, and the start of that block then looked like a hole, at which `SEEK_DATA` returned the same offset.

**Fix.** Such a map ends at the start of that block. If it would then be empty, the block counts as data.

**Test.** `DataMapTest.BlockWithDataIsNoHoleAtTheEndOfAMap`.
