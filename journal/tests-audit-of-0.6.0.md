# Audit of some tests that release 0.6.0 changed

A test that is changed together with the code can hide a regression. This audit was made independently of the changes below, by reading their diffs and the code that they test.
It covers only these changes, and ran no test against a build without its fix. The verdicts are model-labelled.

## Looser

| Test | Change | Why it is looser |
|---|---|---|
| The checker's `may_lack_clock` | It excuses `ESTALE` of a write or truncate if `replicas` servers have started, and one has rebooted, between the open and the end of the call. | For writes it excuses less than 0.5.0, which needed no reboot. For truncates 0.5.0 had no such excuse. It is also wider than the [exception](../docs/guarantees.md#exceptions), which needs a reboot of all members during the call, a change of the leader, and another client's recent write. The checker accepts any servers, one reboot, and no other writer. So it can miss a needless refusal on a descriptor that was open across a reboot. Its checks of lost and stale data are unchanged. |

The excuse followed the failure of 2 in 3,600 seeds. It should be narrowed to the members of the call's group and to ranges that another client has written, and those two seeds should be compared with the documented conditions.
No unit test of the checker covers the excuse for truncates.

## As strict

| Test | Change | Reason |
|---|---|---|
| `test_idle_c_api_client_keeps*`, `test_paused_mount_loses*` | They first wait until the restarted manager deletes a file. | No assertion or timeout changed. The delay of deletions is a documented cost of N577. Without the wait, the first test would keep its unlinked file for that reason alone. |
| `StaggeredShutdownTest.SilentServerCausesNoSeal*` | It reads all groups before the pause. | Idle epochs now have their mark already, and the read removes it. Both assertions remain, and the second fails if no epoch is left to mark. |
| `EncodedFileTest.OldDescriptorRenews*` | It waits, encodes and reads once more before it requires a decoded extent. | Each check of each change remains. The added read may be the only one that decodes, so the probe no longer shows that a read inside the loop did. That depended on a timer, and is not the test's subject. |
| The swarm's `is_full_of_file_data` | It accepts the problem "lacks a whole mirror". | The problem is new, and full servers cause it. File data must still take 75% of the capacity, and the health must be `ok` after the removal of files. A missing mirror alone now also permits that second attempt, but could not fail a run before. |
| `ChangeOrderTest.ReservationEnds*` | It releases the reservation explicitly, and its second attempt has other times. | The release moved to the end of the call, which `FailedCallKeepsNoReservation` tests for a failed call. The expiry is still checked at 0.9 s and 1 s. The old times would now give a longer reservation; only the scenario with a slow link tests that. |
| `ContendedChangeTest.expect_progress` | The latency is a parameter. | Existing callers keep 50 ms and 5 s. |
| `RecoveryTest.RefusesUnknownFormatVersion` | It uses the next version instead of 99. | It now tests the boundary. |

## Stricter

| Test | Change |
|---|---|
| `DelayedChangeTest` | One more link in the fixture, and one more case, an unlink through a replaced symbolic link. |
| `ContendedChangeTest` | Two added tests, of a round trip of 700 ms and of a failed call. |
| `StaggeredShutdownTest` | An added test of writes without a manager, and an expected failure for the first 5 minutes (N780). |
| `test_tree_changes.py` | Five added tests. No existing one changed. |
| `ModificationTimeTest.CloseWithASlowClockReading*` | It holds both clock readings for 100 ms, and fails if they are not sent. The former limit on the send rate did not delay them. The expected time is the same. |
| `LogFormatTest.ReadsHeaders*` | One more case, an old header that is followed by bytes which resemble a new one. |
