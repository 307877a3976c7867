# N932: one group counts as lost after two servers return to their previous disks (open)

**Found by.** `test_previous_disks_with_all_data_restore_groups_after_a_failover`, in a full run of commit 67ba85f5 beside a second run of the system tests.

**Symptom.** Two disks are replaced in turn. One server is then killed, and directly after its failover both return on their previous disks. The health does not become `ok`. In all nine failures whose status was read, exactly one of 64 groups was lost, and its backfill was blocked.

**Rate.** With 20 tests at a time on 16 cores, and a wait of 8 s, 44 of 476 runs failed, and 43 of 489 on commit 802fe94e. So the later fixes did not cause it. It had passed in five other complete runs of the suite.

**Cause.** Unknown. That it is always one group suggests the namespace journal's. If that is written after the replacement, the previous disks do lack data, and the test's premise is wrong. This was not checked, and neither was the workaround, which is the remedy that the status gives.

**Status.** The test is unchanged, and its timeout is a non-strict expected failure.
