# N207: two tests wait for a loss that has not happened

**Found by.** A full CI run on a loaded machine.

**Symptom.** The set-up of `test_intact_files_keep_their_size`, and `test_status_has_the_remedy_for_copies_below_mount_points`,
timed out waiting for lost groups after two servers were killed and started on other disks.

**Wrong guess.** That groups stay `unavailable`, or restart empty, if the second server registers late. Delaying its start
by 1 s gave the same lost groups as no delay.

**Cause.** The tests took two SIGKILLs for one event. In the failed runs, the manager saw them 12 and 25 ms apart, and a
failover takes about 10 ms. The common groups then have a running spare, which fixes the end of their last epoch, so they
are lost only if a version is really missing. None was:

- The first test has 8 small files in 96 groups, so the common groups are often empty, and the spare is complete at once.
- The second test returns to disks that have the whole file, and backfill copies it from them.

With 0.5 s between the signals, the old tests hang too, with similar manager logs. The health is then `ok`, and
every file reads back correctly. If a common group has data that the disks lack, it is `lost`, and its reads fail.

**Fix.** The product is unchanged. `Cluster.kill_without_failover` pauses the managers during the signals, and both set-ups
use it. Their assertions and timeouts are the same, and they pass with 0.5 s between the signals.

**Left as it is.** After such a failover, `ldfs status` gives the remedy but does not name the servers with the previous
disks, because the map stores no disk ids of holders.

**Tests.** Two tests in `test_unmounted_disks.py` wait for the failover between the kills:
`test_empty_disks_after_a_failover_give_lost_groups`
and `test_previous_disks_with_stale_data_give_lost_groups_after_a_failover`. [N932](N932-previous-disks-leave-a-lost-group.md) has replaced a third.
