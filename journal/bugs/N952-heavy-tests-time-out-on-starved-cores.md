# N952: the heaviest tests time out on starved cores (open)

**Found by.** Repeated system tests on 4 cores, beside three other tests.

| Test | Further load | Result |
|---|---|---|
| `test_history_under_random_faults_keeps_every_promise` | Four of these trials at a time | 4 of 12 failed. `ldfs scrub` took over 120 s in three, and the health stayed `degraded` for that long in one. |
| The same | Two at a time | 4 of 4 passed. No recovery with its scrub took over 21 s. |
| `test_documented_limit_suffices_for_replicating_servers` | 16 clusters of ten servers, and 8 busy processes | One run, in which writes timed out. The manager took servers for down 92 times for missing heartbeats. No server lacked descriptors. |
| The same | Two at a time | 4 of 4 passed, in under 16 s. |

**Cause.** Probably only the lack of CPU: each trial has up to nine nodes and eight clients that write without pause. One scrub ended 11 s after the three other trials had stopped, and that cluster's next took 8 s. Where a scrub waits was not measured.

**Status.** The tests and their limits are unchanged. `scripts/test.sh` gives each build one test for every four cores.
