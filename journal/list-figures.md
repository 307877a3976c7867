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
