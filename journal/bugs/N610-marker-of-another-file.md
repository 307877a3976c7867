# N610, N810: On a nearly full cluster, another file's truncate can give a write `ESTALE` (narrowed)

- **Found by:** the simulator, with the markers of [N402](N402-truncates-exhaust-the-reserve.md) forced in every cluster (1 of 300 seeds), and an independent test of the markers on real processes (N810)
- **Symptom:** A server has less than 256 KiB available. A write is in progress, another file is truncated to 0 bytes, and the write's group changes its epoch before it has ordered the write. The write gets `ESTALE`, and stores nothing. A restart with `SIGTERM` is enough: 9 of 16 writes to new ranges failed, which had been delayed by 2 s before the truncate.
- **Cause:** A stored marker does not name its file, so after an epoch change the last one counts as a truncate of every file.
- **Fix:** A marker's write id names its file. Every member keeps that id with the times of the group's last 1,024 records, and a new member copies them. The last marker still causes a conflict, which keeps a dead writer out. But the reply has the age of the file's own marker, or none.
- **Cost:** A conflict with a marker scans up to 1,024 entries in memory.
- **What remains:** Those ids are lost if all members of the group restart during the write, or if 1,024 records pass it. The last marker then counts for every file, since a delayed write could otherwise follow a younger truncate of its own.
- **Rejected:** An entry in the applied table would survive a restart. But it takes 88 bytes for each marker and copy for at least 15 s, out of the reserve that markers exist to protect.
- **Tests:** `ForeignMarkerTest`, with `KnownFailureRefusesAWriteAfterARestartOfAllMembers`
