# K30, K57, K74, K75, K80: stalls and balancing misses without a reproduction (open)

**Found by.** Earlier benchmark runs, most of them on separate machines. None is fixed, and none has a failing test.

| Id | Symptom | State | Record |
|---|---|---|---|
| K30 | Writes stall for 2.6 to 7.2 s behind a network that drops packets. No call failed. | Not rerun. The simulator drops no single packets. | control-on-noisy-hosts.md |
| K57 | `ldfs_simulate balancing` misses its rate or excludes a link. | With 24 servers, seeds 1 to 5 now pass, without a change aimed at the rate. 12 servers were not rerun. | control-on-noisy-hosts.md |
| K74 | Placement did not settle on 331 saturated servers. | Fixed only in the simulator. Not rerun, since it needs that many machines. | restart-at-scale.md |
| K75 | 123 to 182 epoch changes in healthy checkpoints. No call failed. | Not investigated. | replication-window.md |
| K80 | One write took 5.3 s after `ldfs server remove`. | Seen once, and not rerun. `ldfs status` now names such a call while it waits. | promise-check.md |
