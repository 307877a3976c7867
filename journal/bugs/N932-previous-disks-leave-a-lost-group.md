# N932: a test takes previous disks for complete, although the namespace journal was written since

**Found by.** `test_previous_disks_with_all_data_restore_groups_after_a_failover`, in a full run of commit 67ba85f5 beside a second run of the system tests.

**Symptom.** Two disks are replaced in turn. One server is then killed, and directly after its failover both return on their previous disks. Exactly one of 64 groups stayed lost.
With 20 tests at a time on 16 cores, 44 of 476 runs failed, and 43 of 489 on commit 802fe94e.

**Cause.** The test's premise was wrong, and the product right. The leader writes frames of the namespace journal about 1, 3 and 18 s after a `put`, without any request. If the journal or its mirror is then in a group of those two servers, their previous disks lack records of that group.

- On real processes, 7 of 40 runs lost a group. In all seven, both replacement disks had held more bytes of system files than the previous ones.
- In the simulator, a file was created after the replacement. One group was lost with exactly those 13 of 100 seeds in which the two servers were the members of the group of the journal or its mirror. After a minute without changes instead, no seed lost a group.
- The remedy of `ldfs status` worked in 5 of 5 real runs, and with all 13 seeds: one server starts on the disk that it had last.

**Fix.** The product is unchanged. No command shows the journal's groups or its pending frames, so a system test cannot establish the premise. It is replaced by a scenario with the same steps and assertions.

**Tests.** `PreviousDiskTest.DisksWithAllDataRestoreTheirGroups`, and `PreviousDiskTest.GroupOfALaterJournalWriteIsLostUntilItsDiskReturns` for the loss and its remedy. Both pass 100 seeds.
