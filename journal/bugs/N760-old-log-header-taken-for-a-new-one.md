# N760: an old log header is taken for a new one

**Found by.** An independent test of the upgrade to disk format 5, before its release.

**Symptom.** The first start on data of 0.5.0 lost an acknowledged record on all replicas, if the record was in the log's tail and its bytes 20 to 23 were a certain CRC32C of the bytes before them.

**Cause.** The reader told the two sizes of a header apart by the position of a valid checksum. An old header ends with its own checksum, so the state of the CRC after it is a constant, and the payload alone decided the test.

**Fix.** A flag inside the header gives its size.

**Test.** `LogFormatTest.ReadsHeadersWithAndWithoutTimesAtTheEndOfAWindow`.
