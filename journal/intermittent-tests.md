# System tests that failed only now and then

## Problem

Several full test runs each failed in one or two tests that usually pass.

## Causes

| Test | Cause |
|---|---|
| `test_planned_changes_fail_only_overtaken_writes` | [N520](bugs/N520-checker-treats-ticks-as-exact.md), a fault of the checker, and [N850](bugs/N850-limit-on-estale-measured-the-machine.md), a fault of the test |
| `test_isolated_trial[current_minority]`, `test_removed_manager_gives_no_stale_listing` | [N521](bugs/N521-health-ok-beside-refusing-managers.md) and N522, faults of the product |
| `test_idle_client_overwrites_after_all_servers_restart` | N523, which [record times](record-times.md) have ended |
| `test_a_crashed_etcd_process_is_replaced` | A race in the test. It killed a second manager once the first had logged that its etcd member was ready. The log of the failed run shows that manager leading, but no generation of the namespace serving. A manager that restarts its etcd member is no current voter until a generation has committed, so only one of three was current, and the takeover rightly waited for the killed one. The test now waits for the health `ok`. The first guess had been that etcd had only two voters; that can happen too, but did not in this run. |
| `test_status_is_degraded_while_a_manager_is_down` | [N651](bugs/N651-second-problem-after-a-manager-start.md), a fault of the test |
| `test_failures_and_renames[repetition_of_failed_read]` | [N851](bugs/N851-ranks-of-a-test-overwrote-each-other.md), a fault of the test |
| `test_library_hides_no_failure[static_fortran-detached_mount]` | [An unmount during a read](bugs/unmount-during-a-read.md), a fault of the product |
| `test_library_hides_no_failure[parallel-dead_mount]` | Probably Open MPI's race for its session directory, which each launch now avoids |
| `test_one_current_directory_ends_a_refusal` | Unknown. The harness could kill an unrelated process through a stale pid file, and now checks the command line. |
| `test_page_fault_does_not_wait_for_the_sentinel_of_a_growing_file` | Probably [N300](bugs/N300-sentinel-lost-to-a-late-setattr.md) |
| `test_recovery_after_scrub_finds_the_namespace[overwrite]` | Unknown |

## Repetitions

On commit bb98537a, the last five each passed 200 of 200 runs, with 10 tests at a time on 6 cores. That does not prove that the unknown causes are gone.

On commit 75c2ef83, the tests of N520 to N523 ran with 8 to 14 tests at a time on 5 cores:

| Test | Bug | Failures in 100 runs |
|---|---|---|
| `test_planned_changes_fail_only_overtaken_writes` | N520 | None of N520's kind, and 2 by N850. With its fix, 0 in another 100. |
| `test_isolated_trial[current_minority]` | N521, N522 | 0 |
| `test_removed_manager_gives_no_stale_listing` | N521, N522 | 0 |
| `test_idle_client_overwrites_after_all_servers_restart` | N523 | 0 |

`test_packet_loss_delays_no_call_for_seconds[clients]` failed once later. That was [N205](bugs/N205-lossy-client-link.md).

## Timeouts under ThreadSanitizer

In a full run of commit b0c99898, `Swarm.SeedsFrom500` failed in the tsan build, because seed 505 reached the runner's limit of 120 s of CPU time. It is no hang: the release build passes it in 4.8 s, and the simulator is about 22 times slower under
ThreadSanitizer. In that run one scenario also took 727 s of ctest's 900 s. Both timeouts exist only to end a hang, and are now 600 s and 2,700 s in that build. No assertion, seed or workload changed, and an independent review found every check as strict.

Seed 505 has 2.6 million events in 59 simulated seconds, ten times the average of the seven other seeds of that test. Nobody looked at why, and later schedules do not show it. [N871](bugs/N871-waiting-read-spins.md) had the same symptom.
