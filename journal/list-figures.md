# One-machine figures of the pipeline

An idle virtual machine with 32 AMD EPYC cores; the median and range of three alternating runs.

**The pipeline gains nothing on one machine.** Loopback has no cost for each packet to save, and no queue
to shorten. The goal of 0.67 times the client's CPU time is out of reach of batching: in a profile, the
library itself took 18% and the kernel 65%, mostly for the copy into socket buffers and for their pages.

## Lists on tmpfs

Commit 7fe66e6 against 0.2.0 (`bench/run.sh list-rate list-client`; 12 GiB, lists of 178; the same benchmark program drives both).

| Measure | 0.2.0 | 7fe66e6 |
|---|--:|--:|
| 2 servers, 256 ranks: checkpoint in lists, MiB/s | 3,224 (3,159-3,282) | 3,130 (3,129-3,266) |
| The same in 1 MiB writes | 3,561 (3,539-3,629) | 3,668 (3,560-3,862) |
| Lists against 1 MiB: rate (target 0.9) | 0.89 (0.89-0.92) | 0.85 (0.85-0.88) |
| Lists against 1 MiB: server CPU time (target 1.2) | 1.20 (1.16-1.28) | 1.18 (1.16-1.22) |
| Restore in lists, MiB/s | 5,623 (5,504-5,783) | 5,447 (5,347-5,461) |
| 256 synchronous writers, MiB/s | 3,411 (3,270-3,545) | 3,064 (2,794-3,242) |
| One synchronous writer, median ms | 0.311 (0.295-0.320) | 0.348 (0.324-0.348) |
| 64 servers, 32 clients of one rank: client CPU for each record written, us (target 0.67x) | 68.6 (66.6-70.4) | 71.0 (69.0-75.1) |
| The same, read | 70.1 (66.6-71.0) | 65.6 (63.9-66.5) |

Client CPU time includes generating or comparing the data, and loopback's receive processing; 65% of it is in the kernel.

## Against CephFS 16

Commit 7fe66e6 (4 servers on one disk, two copies, 256 synchronous writers, 47,008-byte records, 6 s; one load driver for both, not in the repository).

| | CephFS 16 | ldfs | Ratio of the medians |
|---|--:|--:|--:|
| Checkpoint, MiB/s | 379 (300-418) | 1,238 (1,092-1,386) | 3.3 |
| Read back, MiB/s | 1,124 (1,122-1,187) | 2,446 (2,294-2,594) | 2.2 |
| p99 of a write, ms | 205 (204-280) | 15 (15-58) | |
| Servers' CPU time, s/GiB written (target 1/20: missed) | 36.3 (33.4-38.1) | 3.5 (3.3-3.5) | 1/10 |

## Against the traffic model and fio

Commit e2c4cea. The host took CPU time from the first and the third run. A suite that the script had ended at its
timeout may have left an idle cluster running during the later ones.

| Two servers on tmpfs, 256 synchronous writers | MiB/s | Against the model | Target |
|---|--:|--:|--:|
| Traffic model | 4,585 (4,324-5,003) | | |
| Checkpoint | 3,182 (2,438-3,209) | 0.64 (0.56-0.70) | 0.75 |
| Restore by 200 readers | 5,048 (3,744-5,625) | 1.10 (0.87-1.12) | 1.0 |
| Traffic model, 4,700-byte records | 1,390 (973-1,451) | | |
| Checkpoint, 4,700-byte records | 735 (655-811) | 0.56 (0.47-0.76) | 0.6 |
| 128 ranks on one mount under `ldfs run` | 1,792 (1,455-1,914) | 0.38 (0.34-0.39) | 0.5 |
| Their restore | 2,184 (1,926-2,486) | 0.48 (0.45-0.50) | 0.6 |
| The same checkpoint on the plain mount | 951 (680-1,021) | 0.53 (0.47-0.53) of `ldfs run` | 0.7 |

| Suite `checkpoint`: 4 servers on the disk | MiB/s | Against fio | Target |
|---|--:|--:|--:|
| fio's write | 2,105 (2,098-2,439) | | |
| Checkpoint; the ratio counts both copies | 1,164 (1,107-1,263) | 1.05 (0.95-1.20) | 0.95 |
| fio's read | 2,357 (2,290-2,570) | | |
| Restore after `SIGKILL` of every node | 2,172 (853-2,357) | 0.85 (0.36-1.03) | 0.85 |
| `ldfs get` | | 0.96 (0.49-1.10) | |

The checkpoint's p99 latency is 1.75 (1.69-1.81) times its median, and the servers take 3.35 (3.12-3.35) s of CPU time for each GiB.

| Suite `opens`: open, write one record and close, 64 servers | Seconds |
|---|--:|
| 2,000 ranks on 32 mounts | 0.57 (0.47-0.71) |
| The same under `ldfs run` | 0.64 (0.43-0.73) |
| 4,000 clients of the C API | 1.92 (1.72-2.38) |

| Suite `light-load`, on the disk: median of a write, ms | 0.2.0 | e2c4cea |
|---|--:|--:|
| 1 writer | 0.77 (0.69-1.10) | 0.70 (0.66-0.71) |
| 32 writers | 2.52 (2.46-3.51) | 2.49 (2.46-2.52) |
| 32 writers of 4,700 bytes | 1.67 (1.34-2.33) | 1.38 (1.33-1.43) |

Suite `disk-costs`: the servers take 3.57 (3.27-4.00) s/GiB for a checkpoint and 2.95 (2.73-3.09) in lists. A restore reads 1.05
times its bytes, and 1.09 in lists.

## A loss for synchronous writers on tmpfs

It showed again at e2c4cea, in the two less disturbed pairs of runs: 256 writers got 2,557-3,352 MiB/s against 3,255-3,889, and one
writer's median was 0.34-0.41 ms against 0.31-0.36. The cause is unknown. System calls, context switches and the servers' profiles
for each record were the same, on a busy machine, and the balancer moved no role. On the disk there is no loss.

## Failures

Suite `failover`, one run on a machine with a load average of about 100, so these are upper bounds: one of 8 servers fails during an
8 GiB checkpoint by 256 writers. No write failed. The longest took 122 ms without a fault, 204 ms after `SIGKILL`, 190 ms after
`SIGSTOP`, 265 ms after `SIGTERM`, and 140 ms after a kill of the leading manager.

Suite `list-pauses` did not end within the 100 s that it was given on the idle machine. One run with 3 GiB, on a busy machine and
on an early commit of the pipeline, kept 0.81 of the healthy rate; the target is 0.9.
