# N878: moved cells counted as repairs

**Found by.** An independent test of the operator's tools.

**Symptom.** After a server was added, it reported 5 to 10 MB in `ldfs_server_repaired_bytes_total`, on which the alert `LdfsDiskCorruption` fires.

**Cause.** Every installed cell was counted, also for a move or an empty disk.

**Fix.** A cell counts only while its position has damage.

**Test.** `CellTest.MovedCellsDoNotCountAsRepaired`.
