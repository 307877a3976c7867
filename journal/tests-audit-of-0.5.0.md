# Audit of the tests that release 0.5.0 changed

A test that is changed together with the code can hide a regression. This audit was made independently of those changes, from
`git diff -M 1ba574a -- tests scripts/test.sh`, read in full, and from a comparison of the names of all tests. For each test of 0.4.0 that was deleted, or whose limit, timing,
workload, seed or expectation changed, it asks whether the promise or mechanism changed, and whether the replacement is as strict. The verdicts are model-labelled.

Of 1,627 released test names, 84 are gone. Most were renamed, or were expected failures that now require the correct result.

## A changed test that hid a fault

`ReadTest.WholePieceIsReadAgainIfTheSizeCoversItsHole` had been changed to expect 3 bytes of a write of 5. That breaks P6, and a scenario with real servers showed it.
The released expectation is back, and the reader is fixed.

## Weaker replacements, now restored

| Test | What was lost | Now |
|---|---|---|
| `StallTest.PausesBelow*`, `BalancingTest.SlowServerFailsOnly*`, `HandoverTest.RollingRestart*` | Their limits on `ESTALE` rose from 10, 70 and 30 to 25, 90 and 45. | The released limits. Only the new kind of refusal is exempt: a call of under 500 ms that a write outside its window has overtaken. |
| All tests under load | The history check accepts any concurrent writer as the cause of an `ESTALE`. | Their fixture requires a younger, acknowledged one. The released check allowed one that was 250 ms older. |
| `AppendRaceTest` | Truncates beside a long pause, a handover, a lost connection and a duplicate request, and a corrupt piece of a record. | Five scenarios on transactions. |
| `WriteTest.ExtendNeverOverwritesAConcurrentWrite` | Its replacement has no concurrent write. | `AppendRaceTest.DelayedExtensionCutsNoConcurrentWrite` |
| `ServerClockTest`, two tests | A server's new process, a stopped clock, and the exact bounds. | Both pass unchanged. |
| `StoreModelTest` | It loaded all pages before a query up to the end of the file. | It also checks the result with pages on disk. |
| `ManagerClockTest.*WrongClockOfOneManager*` | The open became a lookup. | An open. |
| `test_call_at_the_file_offset_advances_it_or_fails` | A traceable caller could get an error for its second read only. | Only an untraceable one can. |
| `check_size_races.py` | Any write could fail. | Only one that a concurrent call overlaps. |

The counts for the first row, on seeds 1 to 24 at the time of the restoration:

| Test | All refusals | Those that the limit counts | Limit |
|---|---|---|--:|
| `PausesBelow*` | 9 to 19 | 2 to 8 | 10 |
| `SlowServerFailsOnly*/Network` | 61 to 87 | 45 to 64 | 70 |
| `RollingRestart*/Saturated` | 0 to 29 | 0 to 29 | 30 |

I expected the exemption to matter most in the last test, but all of its refusals last over 500 ms. Its count depends on the schedule, and an earlier build has had 46.
[Checks of each refusal](copied-ages.md#limits-on-estale-in-tests) were later added to that count, and to the raised limits of the two system tests below.

## Weaker because the promise is weaker

These cannot be restored without changing the product.

| Test | Change | Cause |
|---|---|---|
| `test_congested_server_fails_only_overtaken_writes`, `test_planned_changes_*` | The limits on `ESTALE` rose from 10% to 33%, and from 0 to 5%. In the first, refusals that no write has overtaken must stay under 1%, and the second allows none. | [The conflict rule](conflict-rule.md) |
| `EstaleCheckTest`, `PlantedBugTest.HandoverRunsAsAFailover`, `ShortDelayTest`, `LongCallsThatStartTogether*`, `HandoverBetweenTheReservation*` | A delay of 10 ms and any concurrent writer explain `ESTALE`. The younger write must now be stored. | The same |
| `OlderTruncateHidesNoYoungerEqualOne`, `OwnOlderTruncate*` (deleted), the check of retries | Only a late piece yields to a younger truncate. Scenarios check that; the history check no longer protects a truncate from any older call. | The same |
| `StaggeredShutdownTest.HoldersServeNoOldBytes*` | It queries the size first. Without that, no write succeeds, because a client's first write needs the home group. | [The stripe bound](file-transactions.md) |
| `test_checkpoint_with_seeks_*`, `test_rank_writes_at_the_cached_size_*`, `test_read_stops_at_the_end_of_the_file` | An untraceable caller may get `EINTR` or `EOPNOTSUPP` where 0.4.0 guessed. | [Untraceable callers](untraceable-callers.md) |
| `test_extending_writes_do_not_wait_*`, `test_write_ignores_the_file_size_limit` | Only `pwrite` keeps these properties. | [`write` in the kernel](write-at-the-file-offset.md) |
| The balancing run | A server with a tenth of the speed may be evicted once in each checkpoint. No eviction was allowed. | [The health model](health-model.md) |
| `RenameSucceedsAfterConflictsWithAnotherManager` | The limit on conflicts is deleted, so the leader now changes at the sixth conflict. The namespace fixture makes every manager a leader; only this test and `ForwardingTest` forward there. | [Changes by the leader](leader-only-changes.md) |
| `test_dead_client_without_locks_*` | It kills the server after the manager's restart instead of before. On a starved machine the kill can come too late to test anything. | A first lock needs the servers. |
| `message_fuzzer` | The encoding must be stable, and no longer equal to the input. | Messages can gain fields. |

`AppendOrderTest.AppendsAreServedInAboutArrivalOrder` reverses an expected failure only in part. It allows 96 overtakings among 48 clients; the released comment's correct limit of 48 fails on seed 1, with 57.

## Expected failures instead of higher limits

`HandoverTest.RollingRestart*/Saturated` exceeds its released limit of 3 s on seed 3, with 4.4 s: the balancer moves roles while a restarted server takes its own back. 0.4.0 exceeds it on 4 of 64 seeds,
and this release on 2 of 32. The limit had been raised to 5 s, and those of the balancing run and of a test with a slow input had been relaxed too. A second independent review
rejected those changes. The limits are back, and `known_failures.cmake` lists the failing schedules until the system is fixed.

## As strict, or stricter

| Tests | Why they changed |
|---|---|
| `StagedPayloadTest`, `DirectRoute*`, the second route of each scenario | The direct route is gone. |
| The other deleted `AppendRaceTest` and `AppendTest` cases, `FailedCallTest`, `AppendMixTest` | Overhangs and partial truncates are gone. Their replacements interrupt a transaction at each step, and require a whole record or none. |
| `ModificationTimeTest`, `test_unmount_in_a_manager_outage_*` | Servers report writes. Each case has a replacement that really writes. |
| `LeaseTest`, the lock tests of the preload library, `test_removed_manager_*` | A first lock needs the servers. The set-up changed, and the assertions stay or are reversed. |
| `StallDetectorTest` | A server's lag replaces the timeouts of single links. |
| `RackFaultTest`, `EqualBytesTest`, other reversed `KnownFailure` tests | They now require the correct result, or a shorter time. |
| `WriteAgesTest`, the unit tests of lateness | Ages have a margin for drift, and are now bounded from both sides. |
| Handshake, format and stored-cluster tests, `test_bad_input.py`, `OpenFollowsFlags` | The wire and disk versions rose, and a new file has a stripe bound. |
| The tests of MPI without `ldfs run`, of pointer logs and of fatal messages | The open is refused, or a fault is fixed. The former checks run with the opt-out. |
| `ListIoTest.StripeTakesOneRequestAndOneRecord`, `Swarm.SmallScaleRun`, `test_accepted_data_loss.py` | The bound's record and the reports of writes have their own counts. The former workload of the last must now succeed. |
| `test_delayed_long_write_*`, `test_run_list_fails_only_*` | A client's first write past the first stripe needs the home group, so the set-up makes one before the server stops. The assertions stay. |
| The swarm | Its seeds are the same, but draw more workloads. So the four fixed seeds no longer replay the schedules for which they were added. |
| `scripts/test.sh` | Without arguments it runs the same stages. |

## Faults that the review of transactions found

`transaction_race_test.cpp` has a test for each. All seven failed before their fixes.

| Fault | Cause |
|---|---|
| An acknowledged append was absent. | A coordinator that lost and regained its group took the size of a later transaction for its own. |
| A read returned a part of a piece. | Its repetition was cut at the size of an older query. |
| A read returned zeros past the end. | A group above the stripe bound gets no tombstone. |
| A sliced read returned bytes of a discarded append. | It looked for a new transaction only if the size had grown. |
| A deleted file had too small a size. | A backfill copied its data, but neither its registers nor its deletion. |
| Reads timed out on full file systems. | The reserve admitted a prepare, and then not its finish. |
| Reads timed out after an accepted loss of the home group. | Nothing ended the wait for the outcome. |

Wrong guesses: continuous truncates or appends of 16 clients delayed no other call by over 12 ms, a scrub does not compare registers, and a size query that overlaps
a transaction already makes the reader repeat its pieces.

The review missed two faults that the swarm found. An unconfirmed truncate to the present size could undo a merged one to a higher size. A resent append reported a wrong
offset if its record had been replaced; the review saw that path, but dismissed it as older than transactions.
