# N811: Truncates of a few bytes make intact files unreadable on a full cluster

- **Found by:** an independent test of the fix of [N402](N402-truncates-exhaust-the-reserve.md)
- **Symptom:** On a full cluster of 64 MiB disks, about 300 truncates each cut 8 bytes of a file of 47,008. Then reads of 2 to 5 files timed out, and the truncate of the file with all the data got `ENOSPC`.
- **Cause:** A group with any data past the new size reported all of the file's bytes as cut. So these truncates counted as freeing space, and used the whole reserve.
- **Fix:** The group reports at most the bytes of its data map past the new size.
- **Test:** `FullClusterTransactionTest.TruncatesThatCutFewBytesLeaveTheReserveForALargeOne`
- **Cost:** Such truncates get `ENOSPC` sooner, after 167 in that case. The map takes up to four index pages in each group that is cut.
- **Not changed:** A prepare reserves no space for its finish, and the map counts whole blocks, so it overestimates a cut of tiny extents. The reserve thus still depends on the reclamation of what is cut. 600 cuts just above the threshold did not exhaust it: 40,000 bytes with 48 groups on real processes, and 23,576 bytes with 24 groups in the simulator.
