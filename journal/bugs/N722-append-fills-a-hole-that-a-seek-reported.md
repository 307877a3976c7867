# N722: a delayed append fills a hole that `SEEK_DATA` has reported

**Found by.** An independent test of the fix of [N290](N290-append-beside-positional-writes.md).

**Symptom.** While an append was delayed, another client wrote far past the end, and `SEEK_DATA` skipped from the former end to that write. The record then landed in the reported hole.

**Cause.** Only reads told the primary that a hole had been observed.

**Fix.** A map of the data past the group's end calls `fence_appends` too.

**Test.** `AppendRaceTest.DelayedRecordFillsNoHoleThatASeekHasReported`.
