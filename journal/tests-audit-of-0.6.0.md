# Audit of some tests that release 0.6.0 changed

A test that is changed together with the code can hide a regression. This audit was made independently of the changes below, by reading their diffs and the code that they test.
It covers only these changes and the commit in the last section, and ran no test against a build without its fix. The verdicts are model-labelled.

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

## The commit that added parity and the namespace journal

This part comes from `git diff e8f02c0 c45f9162 -- tests`: every change of an existing test or harness was read, but not the added tests. [The review of the journal](namespace-journal-review.md#tests-that-were-less-strict) had restored some checks before.
No restored check found a fault of the product. The scenarios pass on seeds 1 to 44, and the one with 66 MiB on seeds 1 to 4.

### Weaker without a reason, now restored

| Test | What was lost | Now |
|---|---|---|
| `OutdatedAndEmptyServersAdmitNoOutdatedManager` | It accepted success as well as `EIO`, so it no longer required that 20 restarts leave outdated data refused. | `EIO` |
| `RecoveredClusterIsNotHealthyBeforeItsFirstSnapshot` | Any manager could be the degraded one, and the limit of 3 s for the health `ok` was gone. | The leader's health, and 3 s |
| `CopyTakesSessionsThatExceedOneMessage` | Its replacement has 12 MiB, which fits into one message of 64 MiB. | `CopyAndRecoveryTakeANamespaceThatExceedsOneMessage` copies a cache of 66 MiB and recovers it. The sanitizer builds omit it. |
| `RecoveryWithServerFaultTest` with damaged copies | It damages the servers' records instead. Another test damages frames, but none damaged a snapshot. | `SnapshotIsLoadedIfOneOfItsCopiesIsDamaged` |
| `ReadTest.KnownFailureLongCall*` | It did not require that the call had ended before the wait. | It does. |
| `ReadTest.RestartAfterATruncate*` | It checked only the returned bytes. | It also checks those that no attempt has received. The released expectation, an untouched rest, held only for deferred copies, which are gone: a discarded attempt leaves its bytes past the returned count. |

### Weaker for a reason

| Test | Change | Reason |
|---|---|---|
| `RemovalNeeds*`, `LookupsWorkAndChangesWait*`, `RemovalHasNoEffect*`, `test_open_works_without_servers*` | A removal waits for `replicas` failure domains. | The promise changed; the changelog lists it. |
| `ForwardingTest.LookupsWaitForALeader` | A lookup needed no leader. | Only the leader executes namespace requests. |
| `test_library_uses_the_kernel_on_a_mount_of_version_4` | The library no longer attaches to such a mount. | The queue has replaced that protocol. |
| `KnownFailureSlowReclamationGivesEnospc` | Up to five rounds. | One round timed out on seed 18 of 44. The known issue names both errors. |
| `CrossingRecordWithoutSpaceIsAbsent` | Some appends may succeed first. | The contents are still exact, and each record crosses a stripe boundary. |
| `wait_until_empty`, `test_unlinked_open_file_survives*`, two tests of `test_placement.py` | 64 or 256 KiB may remain on the servers. | The journal is stored there. The swarm's check of leaks is exact. |
| `test_recovery_after_scrub_finds_the_namespace` | It repeats the damage until a scrub repairs something, so it misses a scrub that only sometimes does. | A new root of the journal can rewrite the files first. |
| The swarm | A stopping server may exit with `ENOSPC` after its file system was filled. One early expiry of an applied table anywhere excuses the `ESTALE` of a forgotten call in the whole run. | The last sync fails, and the guarantees name the shorter memory. The excuse is wider than its cause. |
| `namespace_journal.pml` | It no longer checks that a request takes effect once, or that an open precedes the end of an encoding. A frame that was shown but not acknowledged must survive one lost cache, not any two disks. CI runs it with one change. | The former model was of a design that was not built. `ResendGetsFirstResult` and `OpenForWritingDuringTheRelease*` test the first two. With `-DTWO_CHANGES` it has no error in 11.3 million states. |

### As strict

| Tests | Why they changed |
|---|---|
| `Backup*CatchesUp`, `BackupThatStartsBeforeTheServers*`, `test_recovery_restores_files` | An old cache catches up from the journal, so they require the newer names instead of a refusal or `/lost+found`. A backup that lacks a change of etcd must still be refused. |
| `StallDetectorTest` | [Silence counts after four rounds](health-rules.md). Each new limit is checked from both sides. |
| `DelayedPieceTest`, `EqualBytesTest` | The set-up and the interface for errors of ranges changed. They now check the errno too. |
| `test_preload_descriptors.py` | The number of an ioctl changed. |
| `namespace_deletion.pml` | It follows the batch in etcd, which replaced the terms in frames. It assumes that an open sees the committed namespace, which the other model checks, and also requires that a linked file accepts opens. |
| `DeferredCopy*`, `FrameRelayTest`, `PreloadTransfersTest`, two tests of listings | Their mechanisms are gone. `ReplyDataTest` and `PreloadQueueTest` test the successors of the first and third. |
| `StatusReportsOutdatedCopy`, `StripeBoundTest` | They moved to other files. |
| `ManyRanksTest`, the reversed `KnownFailure` tests, `exhaust_inodes` | They require a shorter time, or the correct result. |
