# Tests that became weaker since 0.3.0

**Found by.** An independent audit of the changed tests, `49ddc8a..3f336a9`, and of the checker in `src/check`. Counts are from `3f336a9`.

## Faults of the system

Both show only with seeds that CI does not run. Neither loses data, and neither was tried on real processes.

| Test | Result |
|---|---|
| `HandoverTest.RollingRestart*/Saturated` | 12 of 80 seeds fail, against none in 0.3.0. Ten have a write of 3.0 to 4.7 s, two over 30 `ESTALE`, and two a duplicate attempt. |
| `SaturatedHandoverTest` | Seeds 29, 55 and 58 of 60 have an `ESTALE` that no younger call explains. |

## Weaker tests

N16 changed a promise: the old tests of overlapping writers required a delayed write to replace a younger one.

| Change | Verdict |
|---|---|
| The checker excuses `ESTALE` of a delayed, overtaken call | Follows N16. It also excuses a writer that is up to 250 ms older, and any concurrent append or truncate. |
| `HandoverTest` allows 30 `ESTALE` | Too loose for drains and added servers, which have at most 5 in 60 seeds. **Now 10** for those. |
| `BalancingTest` allows 70 | The slow network has 57 to 64, the slow disk none in 60 seeds. **Restored to 0** for the disk. |
| `CongestedLoadTest` allows 26, `StallTest` 10 | N16. They have 14 to 20 and 2 to 9 in 20 seeds. |
| `RequestMemoryTest` accepts `ESTALE` | N16. One of 20 seeds has it, and the younger write must then stand. |
| `test_congested_server_*` allows a tenth | N16. That limit has no derivation; the checker is the real test. |
| Three cases of `DelayedWriteTest` expect `ESTALE` | N16. Each requires an exact result, and the younger bytes. |
| `OvertakenAttemptKeepsItsConnection*` watches only 460 ms | Keeping the connection for longer was K31, and cannot save the write. `BrokenLinkTest` covers the rest. |
| K29's test did not require its failure | All 60 seeds have it. **Required again.** |
| `handover.pml` accepts `ESTALE` of a delayed call | N16. It gained an assertion and three variants that must fail. |
| `SecondCheckpointTest` lowers the busy threshold | Set-up only. Without it, 1 of 20 seeds has no substitution to test. |
| `test_preload.py` replaced `write` by other calls | A short `write` now goes through the kernel (N31). A failing one was no longer tested there. **Restored.** |
| `test_second_session` has one rank | With four, Open MPI's own transport failed in 1 of 40 runs. A program without files or ldfs timed out in 1 of 74. |
| `test_clients_past_the_descriptor_limit_*` waits 60 s, not 2 s | The old form passed once, but asserts a speed. 60 writers still have 2 s, and the refusal is now required. |
| `test_sync_trace.py` measures the delay at the caller | The old form passed once. Each sync must still precede the return. |
| `test_job_survives_hosts_*` kills concurrently | The script had a race. The assertions are the same. |
| `BoundsAndExpiresStoredResults` | A change log key may be twice as large, as it holds a session. Each part keeps the limit, so growth still fails. |
| Three storage tests allow a write every 5 s | That is the disk's probe. They now require an unchanged snapshot. |
| `FullMemoryPausesOnlyLargeClientFrames` | The old form passed 30 times, but assumes that frames arrive whole. The pause and all five frames are still required. |
| `kill_managers` accepts a manager without etcd | A damaged member may have stopped its own. |
| The sanitizers' system tests run last | They meet less load from other stages, which was no part of their design. Tests and limits are the same. |

## Not weaker

- `parallel_restore.c`, `test_managers.py` and `run_faults.py` only moved or added code.
- The managers' recovery tests now require names that were lost before, and cut the copy to reach the old cases.
- `write_test.cpp`, `read_test.cpp`, `append_test.cpp` and the MPI-IO programs follow changed behaviour with exact results.
- `test_unidentified_writes.py` accepts `EINTR` only in a new configuration, and no longer in four old cases.
- The swarm has one more fault, which changes its schedules. Its cleanup leaves a log to the worker that unlinks it.

## Expected failures that were not strict

| Id | Verdict |
|---|---|
| N119 | Both cases passed, since the mark chose by the kernel's version. **It now applies only on a kernel with the fault.** |
| N9 | Failed in 6 of 6 runs. **Now strict.** |
| N27, N74, N205 | Races, but the marks also accepted wrong bytes, and N205's a crash. **They now accept only a failed call.** |
| K43, K57, N31, N153, N44's split read | They depend on a race or a schedule. The marks of N31 and N153 accept any exception. |
| N44's two copies, N140, N152, N200 | No races, and all failed. They depend on the kernel's splice, so a strict mark needs a probe of the kernel. Not changed. |

Of 485 new test functions, those without an assertion of their own were read. Each relies on a checking function, an exit status, an exception or a timeout.
