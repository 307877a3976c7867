# Audit of some tests that release 0.6.0 changed

A test that is changed together with the code can hide a regression. This audit was made independently of the changes below, by reading their diffs and the code that they test.
It covers only these changes and those of the last three sections, and ran no test against a build without its fix. The verdicts are model-labelled.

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

## Further files, up to commit 802fe94e

This audit was made independently of the changes, by reading `git diff e8f02c0 802fe94e` and the code that the tests cover. No test was run. The verdicts are model-labelled. Line numbers are those of `CHANGELOG.md` at 802fe94e.

| File | Verdict | Reason |
|---|---|---|
| `preload_transfers_test.cpp` (deleted) | As strict | The cut at a stripe boundary and the empty range moved to `call_plan_test.cpp`. The end offset and the oversized list moved to `preload_queue_test.cpp`, which has more boundary cases. |
| `frame_relay_test.cpp` (deleted) | **Weakened** | The relay is gone, and `EchoesPipelinedFramesOfMixedSizesInOrder` checks the order. But writes still borrow the caller's memory, and no test of a connection overwrites that memory after `close()`. `PageSenderTest` checks only the guard. The `ECONNRESET` of a call after the peer's close is also gone. |
| `transaction_test.cpp` | **Weakened** | `StripeBoundTest` moved to `stripe_bound_test.cpp`. It now counts distinct groups, because a query also asks the backups, so it misses a group that one server is asked for twice. The overlapping size query uses a new client, with the same assertions. |
| `segment_damage_test.cpp` | Intended | The variant `ages` and `ForeignFileTest` tested the file `write-ages`, which servers no longer use (lines 41 and 80). The times are in the log and the checkpoints, whose variants remain. |
| `test_tree_transfer.py` | **Weakened** | `test_interrupted_put_resumes` lost `--verify`, so no test interrupts a verification. The arguments `tree/.` and the dropped "earlier copy" error are intended (line 33). The comparison of trees is stricter, with link counts, ACLs and attributes. |
| `retry_observer.cpp` | Stricter | It now also records the ranges of lists and combined requests. A recorded piece can only shorten the window that the checker allows. |
| `test_bypassed_mpi_io.py` | Intended | A static or deeply bound MPI-IO is now refused whatever its variables are (line 21). The checks of the hints and of the gaps run with the opt-out. A refused rank must now leave its file unchanged. |
| `failover_test.cpp` | As strict | Each value keeps its limit of 256 bytes, and the number of results is now exact. The change log, which had its own limit, is gone (line 66). The delayed call is selected by its message type. |
| `listing_test.cpp` | **Weakened** | No unit test bounds the keys that a listing visits, and the largest listing fell from 60,000 to 5,302 names. The test of a held listing needed etcd's separate batcher, which is gone (line 66). |
| `test_check.py` | **Weakened** | Planned changes could fail under 5% of the writes. They may now add 5 points to an unchanged cluster's ratio, which may reach 25%. The measured baselines of N850 give a limit of 6.7 to 9.3%. Each refusal must still be explained. |
| `concurrency_test.cpp` | Intended | The namespace no longer has the option `max_cached_keys` (line 66). The counts are the same, and the counters are now checked too. |
| `test_mount_cached_size.py`, `test_mount_untraceable_pages.py`, `test_lock_failover.py`, `test_preload_descriptors.py` | As strict for their bugs | They check a logged timeout or a count of waits instead of a duration. As `tests-without-durations.md` says, a call that is slow without a timeout now passes. |
| `test_scrub.py` | Intended | The cases of `write-ages` are gone (line 41). The audit of 0.6.0 covers the repeated damage. |
| `conflict_rule_test.cpp`, `write_test.cpp`, `checker_test.cpp` (since c45f9162) | Intended | They require a refusal where an outage or a younger truncate allowed a replacement (lines 22 and 80). |
| `test_single_faults.py`, `test_sole_writer.py` | Stricter | Their expected failures must now pass. |
| `range_list_test.cpp`, `staging_copy_test.cpp`, `semantics_test.cpp` | As strict | They follow new formats and options, and keep each case. |
| `queueing_model.cpp`, `degradation_run.cpp` and `test_stored_cluster.py` (the last two since c45f9162) | As strict | The defaults keep the former workloads and limits. Only the new runs with noise allow one more eviction. |

The first four weakened checks are restored: `ConnectionTest.ReportsReset` and `ReadsNoBorrowedBufferAfterClose`, the count in `count_queried_groups`, the case `verification` of `test_interrupted_put_resumes`, and `ListingTest.ListingVisitsEachKeyAFewTimes`. The limit of `test_check.py` stays relative, for the reason in [N850](bugs/N850-limit-on-estale-measured-the-machine.md).

## Changes after commit 802fe94e

This audit was made independently of the changes, by reading `git diff 802fe94e 6ba084f6 -- tests src/check` and the code that the tests cover. No test was run. The verdicts are model-labelled.

| Test | Verdict | Reason |
|---|---|---|
| `StaleRouteTest.WrongClockOfAnotherServer*` (two tests, unchanged) | **Weakened** | Servers now judge an expiry by the median clock, so one wrong clock causes no rejection. Both tests would pass if `ServerPool::check_credential` failed a call for any server's rejection, which was N269. Adding 48 h to the `cluster_time` that this server receives restores the rejection. |
| `UnstoredRenameTest.RenameThatWaitsThroughALeaderChange*` | **Weakened** in its timing | Two added assertions show that the new leader executes the rename. But an added wait moves the unlink of another file from 30 to 60 s after the restart, without a documented reason. Skipping the second wait restores the limit. |
| The fixture of `UnstoredRenameTest` | As strict | With two shards, the rename found space on up to a fifth of the schedules, and the precondition failed. It now has one shard. Every assertion remains, and the tested rule is the leader's. |
| `UnstoredRenameTest.TargetIsDeletedOnceSpaceReturns` | Stricter | It requires `ENOENT` instead of any error. |
| `FullClusterGrowthTest.KnownFailureMovesWait*` | Intended | After the second fix of K37, a move waits with 10 servers in only 4 of 20 seeds, so the test uses 14. Its assertions remain, and a new test requires that all moves end with 8. No test uses 10 servers now; K37 records that result. |
| `MigrationTest` | As strict | It passes `options_`, whose defaults and seed equal the former values. Only the new test changes the capacity. |
| `PausedBackupTest` (N872) | Stricter | The same sequence must now succeed and store its bytes. The history check is enabled, and an idle link is a second case. |
| `ForeignMarkerTest` (N610) | Stricter | The same sequence must now succeed, and must have written a marker. A marker of the written file must still refuse the write. The remaining case has an expected failure. |
| `CredentialClockTest.WrongClockOfThePrimary*` (N269) | Stricter | The write must now succeed, also without managers. Waiting 3 s instead of 2 s gives the wrong clock more time to act. Two new tests require `EIO` after a real expiry. |
| `SlowSectorTest.RepeatedReadsOfAHungBlock*` (N176) | Stricter | After 300 reads instead of 70, intact data must be readable with a timeout of 1 s. No test reaches the remaining limit of 256 stalled reads. |
| `SlowSectorTest.KnownFailureReadWaitsForTwoSlowCopies*` | As strict | It is renamed, and damages the same blocks. A new test covers one intact copy. |
| `GroupPlannerTest.GroupWithTwoNearlyFullTargets*` (N248) | Stricter | The same state must now give a spare, and a stable plan afterwards. |
| `ReadTest.LongCallContinuesBehindItsGrantedPieces` (N242) | Intended | With the same rate and timeout, the read must now succeed, as the guarantees say. Two new tests require `ETIMEDOUT` after silence and for an overtaken piece. No other test of read or write timeouts changed. |
| The checker's `may_lack_clock` | Stricter | Its excuse is a subset of the former one. It still counts the reboots of any servers, also of one server twice, where the guarantees name the group's members. |
| `CheckerTest.P4OverwriteAfterAnOpen*` | Stricter | Both required violations remain. The accepted `ESTALE` after one reboot moved to a new test, which also requires four violations. No unit test covers the excuse for truncates. |
| `StripeBoundTest` | Stricter | No server may be asked twice for one group. |
| `test_interrupted_put_resumes` | Stricter | The former case is unchanged, and a second one interrupts the verification. |
| `test_idle_loop_uses_the_routes_of_its_mount` | Stricter | It must now pass, in both directions. It queries the size with `lseek` instead of `fstat`. |
| `test_hard_links_fail_no_disjoint_write`, `test_link_finds_a_source_that_is_never_removed`, `test_failed_open_after_fork_needs_no_loader_lock` | Stricter | Their expected failures must now pass, with the same workloads. |
| The Fortran cases of `test_library_failures.py`, `message_fuzzer.cpp` | Stricter | They have one more linkage (since removed with the attempt for K21), and one more message. |
| `test_splice_under_yama_is_a_call_of_its_own`, `test_remount_of_two_domains_loses_no_group` | As strict | A function moved to a constant, and the text of a reason changed. |

No new test lacks a check, and none asserts a duration of real time. `ReadTest.LongCallTimesOutOneTimeoutAfterItsLastReply` and `SaturatedLinkTest.AllWaitingWritesFail*` bound a timeout from both sides on the simulated clock.

Three new tests check less than their names suggest. The expected failures of N791 and N910 are not strict, so they pass with and without their bugs. `LastCopyServesNoWrite*` compares its first read only if that succeeds, so that comparison guards a future fix of K39.

Both weakened checks are restored. `StaleRouteTest` now advances the cluster time of one server, and the unlink in `UnstoredRenameTest` has its former delay.

## The two namespace models and the tests of leases

An independent reading compared these with e8f02c0, and ran nothing. The verdicts are model-labelled.

| File | Verdict | Reason |
|---|---|---|
| `namespace_journal.pml` | Weaker, as intended | It models the design that was built, with the reductions listed above. |
| `namespace_deletion.pml` | Intended | It keeps the assertion against deleting an open file, and assumes that opens see the committed namespace. |
| `lease_test.cpp` | **One test weakened** | `HolderReliesOnNoDurationThatTheRecordLacks` releases the record before the recovery, and waits 700 s instead of 100 s. So no test recovers from an outdated record. |

That test now asserts that the lock is not granted until the servers have the record, so its former set-up cannot be reached as it was. `RecoveryFromAnOutdatedRecordGivesNoSecondHolder` restores the check: it recovers while the record is held back, requires the next lock within 100 s, and requires that the first one is never granted. It fails on 8 of 8 seeds if a lock does not wait for the record.

## The tests of N932 and N945 to N972

An independent reading compared the tests of e28baf2b with cfcddd9b, and ran nothing. The verdicts are model-labelled.

| Test | Verdict |
|---|---|
| `test_threads_divide_the_servers_of_a_large_cluster` | **Weaker:** its total of connections is an expected failure in every build (N931). The data connections keep the limit, and `RouteSourceTest` bounds the others. |
| The system test of N932, replaced by `PreviousDiskTest` | Stricter, since it must pass, but only in the simulator |
| The other moved or changed tests | As strict, or stricter |

It also named three new tests that could time out under load, and five that could pass without their fault. All were corrected, except that `test_hidden_ranks_without_ldfs_run_write_no_wrong_bytes` still passes if MPI does not start.
The expected failure of N101 has never shown its bug.
