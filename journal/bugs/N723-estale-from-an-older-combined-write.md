# N723: `ESTALE` from an older write that was combined with a younger one

**Found by.** An independent test of overlapping writes through a mount.

**Symptom.** A client combined write A with a disjoint write C that had started 140 ms later. Another client's write B over A's bytes, which had started between them, got `ESTALE`, and the older bytes stayed.

**Cause.** The record had one start, that of its youngest call.

**Fix.** If the starts differ by over 10 ms, the request has one for each piece. The primary compares a conflicting write only with the pieces that it overlaps.

**Test.** `CombinedWriteTest.WriteReplacesOnlyTheOlderPieceOfACombinedRequest`.

**Cost.** 24 bytes for each such piece on the wire, and up to 96 KiB of memory for each group. Backups do not get the starts, so after a change of the primary the youngest call counts, as before.

**Rejected.** Combining only calls that start within 10 ms would undo the combining of a saturated checkpoint, whose pieces wait for seconds. One interval for the whole record would let B replace C.
