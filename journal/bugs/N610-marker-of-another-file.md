# N610, N810: On a nearly full cluster, another file's truncate can give a write `ESTALE` (open)

- **Found by:** the simulator, with the markers of [N402](N402-truncates-exhaust-the-reserve.md) forced in every cluster (1 of 300 seeds), and an independent test of the markers on real processes (N810)
- **Symptom:** A server has less than 256 KiB available. A write is in progress, another file is truncated to 0 bytes, and the write's group changes its epoch before it has ordered the write. The write gets `ESTALE`, and stores nothing. A restart with `SIGTERM` is enough: 9 of 16 writes to new ranges failed, which had been delayed by 2 s before the truncate.
- **Cause:** A stored marker does not name its file, so after an epoch change the last one counts as a truncate of every file.
- **Why it stays:** Without that rule, a delayed write could follow a younger truncate of its own file. Naming the files takes the permanent space that markers avoid. Several markers for each group, selected by inode, would make it rarer; that was not tried. Storing the inode in the one marker is not enough, since that marker has replaced those of other files.
- **Test:** `FullClusterTransactionTest.KnownFailureMarkerRefusesAWriteToAnotherFileAfterAFailover`
