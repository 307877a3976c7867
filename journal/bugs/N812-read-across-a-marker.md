# N812: A read pads data from after a truncate with zeros to the size before it

- **Found by:** an independent test of the fix of [N402](N402-truncates-exhaust-the-reserve.md), which had caused it
- **Symptom:** A server has less than 256 KiB available, and a reader's size query to one server is delayed. Another client truncates the file to 0 bytes and writes 4 bytes. In 7 of 40 cases, a read of 16 bytes returned those 4 and 12 zeros past the end of the file.
- **Cause:** A marker changes neither the generation nor the tombstone of the file. The query took the old size from the other groups, and saw the new data in the marked one. The reader concluded that this group had data at the old size, so that a truncate would have left a tombstone.
- **Fix:** Only data in a reply before the size query proves that. If the piece's previous reply found the group empty and the next one finds data, the reader queries the size again.
- **Test:** `FullClusterTransactionTest.SizeQueryAcrossAMarkerAddsNoZerosToLaterData`
- **Cost:** A read of a hole that overlaps the file's first write to that group can take one more size query and read.
- **Elsewhere:** The size of such a query is still one that the file had during it. An append uses a size from another group only if a second query returns the same generation. Both follow from reading the code.
