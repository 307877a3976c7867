# N199: a delayed truncate hid a younger one from a delayed write

**Found by.** An independent review of the core, by reading. The simulator reproduces it.

**Symptom.** A truncate, a write and an equal truncate started 2 s apart. The last returned first. The other two then succeeded, so the write undid a younger truncate.

**Cause.** A truncate that repeats the last one has no conflict ([N19](N19-simultaneous-truncates.md)). Its tombstone replaced the younger one, and had only its own start time.

**Fix.** A tombstone is at least as young as the file's previous one.

**Test.** `DelayedPieceTest.OlderTruncateHidesNoYoungerEqualOne`.
