# N610: On a nearly full cluster, another file's truncate can give a write `ESTALE` (open)

- **Found by:** the simulator, with the markers of [N402](N402-truncates-exhaust-the-reserve.md) forced in every cluster (1 of 300 seeds)
- **Symptom:** A server has less than 256 KiB available. A write is in progress, another file is truncated to 0 bytes, and the write's group changes its epoch before it has ordered the write. The write gets `ESTALE`, and stores nothing.
- **Cause:** A stored marker does not name its file, so after an epoch change the last one counts as a truncate of every file.
- **Why it stays:** Without that rule, a delayed write could follow a younger truncate of its own file. Naming the files takes the permanent space that markers avoid. Several markers for each group, selected by inode, would make it rarer; that was not tried.
- **Test:** `FullClusterTransactionTest.KnownFailureMarkerRefusesAWriteToAnotherFileAfterAFailover`
