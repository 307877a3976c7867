# N237: a client's own older truncate hid a younger one

**Found by.** An independent reading of the write path; reproduced in the simulator.

**Symptom.** A client was paused in a truncate and a write. Another truncated to the same size 2 s later. The write then extended the file again.

**Cause.** The repeated truncate replaced the younger tombstone, and took over its age. But a conflict ignored the records of the session's earlier calls.

**Fix.** That exception no longer applies to tombstones.

**Test.** `DelayedPieceTest.OwnOlderTruncateHidesNoYoungerEqualOne`.
