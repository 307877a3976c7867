# The figures of the releases

The manual's performance pages had become a lab notebook, with five commits, unexplained targets and two results for the
restore. They now give each figure once. This entry keeps the targets, the misses and the figures that later runs have replaced.

## Release 0.4.0: 2 TB on 235 servers

Release 0.4.0, with [`bench/run_cluster_job.py`](../docs/internals/benchmarks.md#a-whole-cluster). The hosts are virtual machines: 235 servers with 4 cores, and 217 clients with 2.
4,000 ranks under `ldfs run` wrote the file, and 3,000 restored it. One server was killed 20 s into each checkpoint. Between the first checkpoint and its
restore, every server and manager got `SIGKILL`. No call failed, and no byte was wrong. Each row is one run.

| Stage | Seconds | Mid-run MiB/s | Longest call, s | Epoch changes |
|---|--:|--:|--:|--:|
| **Checkpoint of 2 TB, in lists of 178 records** | **76.2** | 27,283 | 6.7 | 1,688 |
| From the `SIGKILL` until the cluster served | 6.3 | | | |
| **Restore of the 2 TB** | **55.6** | 63,669 | 2.0 | 637 |
| Checkpoint of 1 TB, with one record in flight | 82.6 | 14,006 | 6.3 | 2,953 |
| Restore of the 1 TB, in lists | 22.1 | 53,769 | 1.9 | 48 |

Bare messages of 1 MiB, in equal shares to all servers, reached 29,907 MiB/s for 5 s. The limits of this measurement are:

- The goal of 2 TB in 90 s was met on 235 servers and in lists. It was not met with one record in flight, nor at the rate of [64 servers](#release-040-on-64-servers).
- The network is a software tunnel on the hosts' own cores, and only a quarter of a server's CPU time was in ldfs. Real hardware will differ.
- The job's check left out the five slowest clients. The median client finished the 2 TB restore in 31.1 s.
- These hosts move about 2.5 times as much for each core as those of [earlier releases' runs](#release-030-on-1000-machines), so the times are not comparable.

## Release 0.4.0 on 64 servers

The same release, job and kind of hosts, with 64 servers and 64 clients. Each row is one run of 60 or 120 GB, in MiB/s. A checkpoint takes 4 to 6 s to reach
its rate, which lowers the whole-run figures of such short runs.

| Calls | Checkpoint, whole run | Mid-run | Restore, whole run | Mid-run |
|---|--:|--:|--:|--:|
| Lists of 178 records | 7,193 | 8,359 | 11,076 | 20,113 |
| The same, with one server killed | 6,598 | 6,887 | 12,849 | 21,335 |
| One record in flight | 3,397 | 4,846 | 6,355 | 10,045 |
| Lists of 4,700-byte records | 3,774 | 5,652 | 5,861 | 8,668 |
| Lists of 1 MiB records | 7,702 | 9,178 | Not read | |
| Lists of 178 records through the C API | 4,866 | 5,883 | Not read | |

Bare messages of 1 MiB reached 7,656 to 8,367 MiB/s in equal shares, and 11,071 when each went to the least loaded server.

## Commit `2e7a2eb`: failures on 32 servers

Commit `2e7a2eb`: 2,000 ranks with one record in flight, under `ldfs run`, on 32 servers and 24 clients with 2 cores each. Each figure is the median and range of three
runs, of 30 s where it has a rate and otherwise of 8 or 9 s. No call failed. Each run ended at a time limit, and its part before the first gap was read back.

| Case | MiB/s | Longest write, s |
|---|--:|--:|
| Traffic model | 2,612 (2,495-2,680) | |
| Healthy | 1,896 (1,856-1,940) | 1.0 (0.7-1.1) |
| One server's network at half of its load, dropping the excess | 1,831 (1,803-1,831) | 3.1 (2.6-5.3) |
| Four servers' networks at 70% | 1,711 (1,710-1,721) | 2.7 (2.1-4.2) |
| One server killed | | 0.8 (0.8-0.9) |
| One server paused | | 1.1 (0.8-1.6) |
| One server cut off | | 1.4 (0.9-1.5) |
| One server's links to a server and a client broken | | 1.2 (1.2-1.9) |

## Commit `4d540f4` on one machine

A virtual machine with 32 AMD EPYC cores runs all servers and clients. Each figure is the median and range of three runs.

Commit `4d540f4`: 256 ranks, with one record in flight unless stated. The host took CPU time from one run. The tmpfs rows have 2 servers, so that only the cores limit them, and the
disk rows 4 servers on one disk.

| Measure | MiB/s | Against the traffic model |
|---|--:|--:|
| Checkpoint on tmpfs | 3,234 (2,573-3,251) | 0.74 (0.72-0.76) |
| Its restore | 5,572 (3,449-5,669) | 1.29 (0.97-1.31) |
| The checkpoint in lists of 178 records | 3,048 (2,970-3,245) | |
| In writes of 1 MiB | 3,754 (3,651-3,931) | |
| In records of 4,700 bytes | 795 (474-819) | 0.56 (0.42-0.62) |
| Checkpoint on the disk | 1,032 (1,012-1,211) | |
| Its restore after `SIGKILL` of every node | 2,272 (2,125-2,285) | |

A single writer's median latency on tmpfs is 0.32 ms.

## Commit `30ae460` against 0.3.0

Commit `30ae460` and 0.3.0 ran alternately, with 3 managers and 4 servers on one disk. The data rows use `ldfs bench`, and the
last two a loop of create, rename and unlink in one directory of one mount.

| Measure | 0.3.0 | `30ae460` |
|---|--:|--:|
| Checkpoint of 4 GiB by 256 ranks, MiB/s | 874 (612-890) | 858 (761-1,041) |
| Its restore | 2,044 (1,867-2,228) | 1,995 (1,799-2,336) |
| Checkpoint of 2 GiB by 32 ranks under `ldfs run` | 292 (154-369) | 356 (157-403) |
| Its restore | 1,124 (1,112-1,157) | 1,165 (782-1,255) |
| Namespace calls per second, 1 process | 79 (78-86) | 50 (48-59) |
| 16 processes | 77 (71-95) | 57 (53-60) |

The data rates differ by less than their noise. With less noise, `f920b8b` checkpointed under `ldfs run` at 0.86 of the rate of 0.3.0.

## Release 0.4.0 against CephFS

Release 0.4.0: 256 writers with one record in flight, for 4 s on 4 servers that share one disk. Both systems keep two copies, and ran
alternately under one load driver, which is not in this repository. The host took CPU time from the runs of both.

| Measure | ldfs | CephFS 16 |
|---|--:|--:|
| Checkpoint, MiB/s | 999 (952-1,052) | 231 (225-240) |
| Reading it back, MiB/s | 1,961 (1,952-2,551) | 678 (675-685) |
| p99 latency of a write, ms | 57 (57-64) | 363 (335-373) |

This virtual disk slows down after 7 to 13 GiB, which ldfs can write within the run. A run of a development commit of 0.5.0 that ended before that had a p99 of 21 ms.

## Commit `c43e227`: small calls

`bench/run.sh call-sizes`: 4 ranks on one mount each write 2,000 records of 4 KiB to 4 servers on one disk. Seconds on a busy machine,
median and range of three runs of commit `c43e227`.

| Interface | A call for each record | [One call for all](../docs/checkpointing.md) |
|---|--:|--:|
| MPI-IO | 2.3 (2.0-2.8) | 0.08 (0.08-0.11) |
| PnetCDF | 2.8 (2.5-4.9) | 0.12 (0.07-0.20) |
| HDF5, independent and collective | 2.0 (1.7-2.5) | 0.09 (0.08-0.10) |

## Many files, before the last changes of 0.5.0

`bench/namespace/measure_namespace.py`, with 3 managers. Medians and ranges of three runs on 32 virtual cores, unless a row says otherwise.

| 64 servers on tmpfs, with all processes on 16 cores | |
|---|--:|
| One create; one lookup, ms (medians of one run) | 0.81; 0.34 |
| Creates per second (one run) | 29,000 |
| Lookups of cached names per second | 373,000 (360,000-379,000) |
| p99 of a create; of a lookup, while checkpoints saturate the cores, ms | 43 (43-54); 10 (9-15) |

| 5.7 million files, 8 servers on one disk | |
|---|--:|
| From the leader's death until a create returns, s | 1.7 (1.6-1.7) |
| The same for a restart of all managers, s | 2.1 (2.1-2.6) |
| Lookups of random names per second (one run) | 141,000 |
| A manager's peak memory; its data directory | 956 MiB; 630 MiB |

`bench/namespace/cache_load.cpp` fills a manager's cache alone. Its peak memory was 673 MiB with 10 million files, 1,095 MiB with 40 million, and 1,177 MiB with 70 million, which then opened in 0.4 s.

The large namespace was filled with `--servers 8 --depth 100 --steps fill`, and measured with `--threads 16 --depth 64 --steps lookups outages`. [The later figures](namespace-targets.md#results) have 10 million files.

## Release 0.3.0 on 1,000 machines

**The goal of 2 TB in 90 s was missed.** Each column is one run on virtual machines: over 330 servers with 4 cores, 3 managers with 8, and 659
clients with one. Their network is a software tunnel on their own cores, and their speeds differ by up to 4 times. 4,000 ranks under `ldfs run`
wrote; then every server and manager got `SIGKILL`, and 3,000 ranks restored the file. No call failed, and no byte was wrong.

| | Commit `39701aa` of 0.3.0 | Release 0.2.0 (`99b5bfa`) |
|---|---|---|
| Calls | Lists of 178 records | One record |
| Fault during the checkpoint | One server killed at 20 s | None |
| Checkpoint; its median host | 1.94 TB in 143 s; 140 s | 2 TB in 212 s; 155 s |
| Mid-run rate | 15,800 MiB/s | 12,400 MiB/s |
| From the kill until it served | About 75 s | 14 s |
| Restore; its median host | 1.54 TB in 90 s; 64 s | 2 TB in 233 s; 117 s |

In the run of 0.3.0 ([`bench/run_cluster_job.py`](../docs/internals/benchmarks.md#a-whole-cluster)), no call could start after 130 s, so the file was incomplete, and only its part
before the first gap was restored. That restore includes about 12 s of the restart. The servers' CPUs were the limit, with most of their time outside ldfs. Placement did not
settle: there were 442 evictions and 21,865 epoch changes, and after 100 s the rate fell from 16,500 to 6,000 MiB/s. The median call took 1.9 s, and the longest 11.8 s.
The managers took 50 s of the restart, for an unconfirmed reason. Later commits change the flow control, the placement and the restart, and have not run at this size.

The traffic model gave 15,602 MiB/s with one record in flight. In lists it gave 7,968 MiB/s, which is no bound, because the cluster was copying data meanwhile.

On the same machines, 64 clients overwrote a file with shifted ranks while a server, a manager and a client lost power, and a server, the leading manager and a client paused and were cut off.
[`ldfs check`](../docs/internals/checker.md) found no broken promise in 1,136,801 calls, of which 4 returned `ESTALE`.

## Release 0.3.0 on smaller clusters

The same job with a killed server, one run each. The first has 6 ranks on each one-core client, and the second 12 on each with 4 cores.

| Servers; clients | Commit | Size | Checkpoint | Restart | Restore |
|---|---|--:|--:|--:|--:|
| 100; 197 | `df6d10d` | 360 GB | 39 s | 3.9 s | 27 s |
| 32; 32 | `92c144d` | 70 GB | 17 s | 3.3 s | 8.9 s |

On 12 servers and 12 clients with 2 cores each, ranks on mounts ran alternately with both releases. Each figure is the median and range of three runs of 10 to 19 GB, in
MiB/s unless stated. The servers' CPUs were the limit. Only the checkpoints of 750 ranks in lists were read back.

| Measure | Commit `0c7e642` | Release 0.2.0 |
|---|--:|--:|
| 750 ranks in lists of 178 | 1,058 (1,015-1,069) | 1,053 (1,044-1,061) |
| Another job's longest 4 KiB write meanwhile, s | 0.31 (0.30-0.35) | 2.2 (1.8-2.9) |
| Their restore by 560 ranks | 2,345 (2,281-2,534) | 1,649 (1,621-2,027) |
| The checkpoint with one server killed | 1,008 (1,004-1,019) | |
| The checkpoint through the C API, with a client for each rank | 849 (778-867) | |
| 144 ranks in lists of 178 | 1,068 (1,054-1,100) | 981 (936-1,015) |
| 750 ranks in writes of 1 MiB | 1,122 (1,119-1,136) | 894 (798-1,053) |

## Commit `7fe66e6` against CephFS

Commit `7fe66e6`: 256 writers with one record in flight, for 6 s on 4 servers that share one disk. Both systems keep two copies, and ran
alternately under one load driver, which is not in this repository.

| Measure | ldfs | CephFS 16 |
|---|--:|--:|
| Checkpoint, MiB/s | 1,238 (1,092-1,386) | 379 (300-418) |
| Reading it back, MiB/s | 2,446 (2,294-2,594) | 1,124 (1,122-1,187) |
| p99 latency of a write, ms | 15 (15-58) | 205 (204-280) |
| Servers' CPU time, s/GiB | 3.5 (3.3-3.5) | 36.3 (33.4-38.1) |

## Release 0.2.0 against 0.1.0

Commits `7caadd2` and `70b0426` ran alternately, three times each, with default settings and the
[manual's workloads](../docs/performance.md). The next two product commits change only eviction and balancing.

The host was contended. The virtual CPUs waited for it for 71, 161 and 152 s in the runs of 0.1.0, and for 12, 665 and 682 s
in those of 0.2.0. In the second and third round, the traffic model fell to under half of its rate. So the medians describe a
machine that is short of cores, and only the first round is near an idle one. The series was not repeated.

| Measure | 0.1.0, median (range) | 0.2.0, median (range) | First round: 0.1.0; 0.2.0 | Target |
|---|--:|--:|--:|---|
| Traffic model, MiB/s | 2,144 (2,040-4,636) | 1,966 (1,813-4,245) | 4,636; 4,245 | |
| tmpfs checkpoint, MiB/s | 1,112 (981-1,334) | 1,601 (1,524-3,476) | 1,334; 3,476 | |
| The same against the model | 0.48 (0.29-0.52) | 0.82 (0.78-0.88) | 0.29; 0.82 | 0.75 |
| tmpfs restore, MiB/s | 1,549 (1,314-2,066) | 1,962 (1,719-5,823) | 2,066; 5,823 | |
| The same against the model | 0.64 (0.45-0.72) | 1.08 (0.87-1.37) | 0.45; 1.37 | 1.0; missed in one run |
| Model with 4,700-byte records, MiB/s | 342 (287-1,149) | 338 (330-1,409) | 1,149; 1,409 | |
| 4,700-byte records, MiB/s | 219 (214-305) | 216 (208-818) | 305; 818 | |
| The same against that model | 0.64 (0.27-0.75) | 0.62 (0.58-0.65) | 0.27; 0.58 | 0.6; missed in the undisturbed run |
| Checkpoint on one mount under `ldfs run`, MiB/s | 679 (643-788) | 750 (661-1,861) | 788; 1,861 | |
| The same against the model | 0.32 (0.17-0.32) | 0.38 (0.36-0.44) | 0.17; 0.44 | 0.5, **missed** |
| Its restore, MiB/s | 971 (916-1,385) | 955 (833-2,396) | 1,385; 2,396 | |
| The same against the model | 0.45 (0.30-0.45) | 0.49 (0.46-0.56) | 0.30; 0.56 | 0.6, **missed** |
| Extending writes on the plain mount, MiB/s | 328 (295-363) | 611 (606-657) | 363; 657 | |
| The same against `ldfs run` | 0.46 (0.46-0.48) | 0.81 (0.35-0.92) | 0.46; 0.35 | 0.7; **missed** in the undisturbed run |
| fio's write, MiB/s | 1,599 (1,437-1,900) | 1,703 (1,609-2,716) | 1,900; 2,716 | |
| Disk checkpoint, MiB/s | 938 (898-1,283) | 879 (790-1,133) | 1,283; 1,133 | |
| Both copies against fio | 1.25 (1.17-1.35) | 0.98 (0.83-1.03) | 1.35; 0.83 | 0.95; missed in the undisturbed run |
| Its p99 latency against its median | 1.79 (1.75-1.86) | 1.78 (1.69-1.89) | 1.79; 1.69 | |
| Its servers' CPU time, s/GiB | 3.39 (2.73-3.53) | 4.15 (3.31-4.52) | 2.73; 3.31 | 1.5, **missed** |
| fio's read, MiB/s | 1,693 (1,482-2,860) | 2,084 (1,741-2,674) | 2,860; 2,674 | |
| Cold restore, MiB/s | 1,371 (1,302-1,863) | 1,641 (1,577-1,679) | 1,863; 1,641 | |
| The same against fio | 0.81 (0.65-0.88) | 0.76 (0.61-0.96) | 0.65; 0.61 | 0.85, **missed** |
| `ldfs get` against fio | 1.18 (0.77-1.26) | 0.96 (0.73-1.16) | 0.77; 0.73 | |

Only the tmpfs checkpoint and the plain mount were faster in every run than 0.1.0 in any. The checkpoint's ratio also depends on
the model's rate: an [earlier series](sharded-server.md#against-010) gave 0.66 (0.58-0.70), with a best run of 3,283 MiB/s.

### Misses and worse results

| Measure | What is known |
|---|---|
| Disk checkpoint | It was 2 to 16% slower than 0.1.0 in each round, although the ranges overlap. fio was faster beside it, which lowers the ratio further. The cause was not isolated. |
| Servers' CPU time | It rose by 18 to 33% in each round. With more loops, batches shrink and records [change cores](server-cost-per-record.md). |
| Cold restore | It was 12% slower in the first round, and 21 to 22% faster in the others. [Reads from backups](list-io.md#cold-restore-still-missed) cancel the gain of the prefetch. |
| One mount | 128 synchronous ranks are limited by the [wakeups in each call](client-io-loops.md). |
| One mount and 4,700-byte records, on the contended host | The gains of 1.7 to 2.7 times in the first round shrink to 17% at most. In the second round, all three measures were below 0.1.0. |
| Plain mount | It stays near 600 MiB/s. Its ratio met the target only where `ldfs run` was slowed. |
| IOR and E3SM-IO through MPI-IO | They take 1.6 to 8.2 times as long as their bytes would at the C API's rate. This ran on `ca1f800`, as did the suites `fortran`, `lists` and `leases`. |

Not repeated for 0.2.0: the comparison with Ceph, the runs on 64 or more server machines, the simulator's scale run, and the
suites for failovers, names, access patterns, overwrites, partitions, space, memory and growth. No run wrote 2 TB.

## Release 0.1.0 on one machine

[performance.md](performance.md) says what was tried for that release, and what each change gained.

### Method

The machine is an idle virtual machine with 32 AMD EPYC cores, 125 GiB of memory, Linux 6.18 and one virtio disk
with ext4. It runs all servers and clients, over loopback. Unless a row says otherwise, 256 synchronous writers
interleave 47,008-byte records in one 4 GiB file on 4 servers, with two copies and default settings. Every write
is durable on return. Files are read back and compared; of a series of checkpoints, every tenth or the last.

A result is the median and range of three runs, and a ratio uses a reference from the same run. "Baseline" is
commit `1065c65`, the first working version. It and Ceph ran alternately with the commit named.
The host is shared, so speeds vary. Once 12 GiB are written and not deleted, the disk falls to about a quarter
of its speed, with fio too.

### Roofline

| Resource | Limit | Bound |
|---|---|---|
| Disk, fio's sequential direct write | 1,673 MiB/s (1,337-2,227) | Half of that for a checkpoint with two copies |
| Disk, fio's sequential direct read | 2,359 MiB/s (2,279-2,470) | The same for a restore |
| The servers' event loops, one each | 35 to 40 µs for both copies of a small record | About 100,000 records/s on 4 servers |
| One durable disk write | 0.2 to 0.3 ms | One writer's latency |

fio runs 4 jobs at a queue depth of 16, with the better of 256 KiB and 1 MiB blocks. A ratio to it can exceed 1,
because the disk's speed changes between the two measurements.

### Checkpoint and restore

Suites `checkpoint`, `patterns` and `ingest`, commit `a38d918`.

| Measure | Target | Result | Baseline |
|---|---|---|---|
| First checkpoint on a new cluster, MiB/s | | 848 (818-1,187) | 686 (654-708) |
| The same, both copies against fio | 0.9 | 1.06 (0.97-1.26) | 0.77 (0.62-0.85) |
| Its p99 latency against its median | at most 3 | 1.98 (1.73-1.98) | 1.81 (1.79-1.85) |
| Its server CPU time, s/GiB | | 2.79 (2.79-2.86) | 3.29 (3.18-3.30) |
| Restore by 100 readers after `SIGKILL` of every node, against fio | 0.7 | 0.75 (0.69-0.77) | 0.44 (0.43-0.50) |
| `ldfs get` against fio | 0.7 | 0.90 (0.86-1.00) | 0.60 (0.59-0.63) |
| Later checkpoints, MiB/s | | 1,178 (1,131-1,318) | 1,069* |
| The same against aligned 1 MiB writes to a file per writer | 0.9 | **Missed:** 0.77 (0.76-0.90) | 0.82* |
| One contiguous block per rank, against interleaved | 0.8 | 1.01 (0.96-1.05) | 0.91* |
| Uneven ranks | 0.8 | 0.93 (0.84-0.96) | 0.86* |
| Mixed record sizes | 0.8 | 0.93 (0.93-0.96) | 1.04* |
| 4,700-byte records, thousands/s | | 81 (71-82) | 75* |
| 470-byte records, thousands/s | | 86 (78-90) | 76* |
| One server, 4,000 connections, tmpfs: sustained GB/s | 2.1 | **Missed:** 1.99 (1.95-2.16) | 0.75 (0.73-0.77) |
| Cores that it uses | | 3.8 (3.8-3.9) | 1.5 (1.5-1.5) |
| Its GB/s including connection setup | | 1.61 (1.54-1.81) | 0.68 (0.67-0.75) |
| The same server on the disk (two runs on `9850d21`): sustained, against one fio job | 0.9 | 1.04 (0.60-1.08) | |
| Including connection setup | | 0.86 (0.56-0.88) | |

\* One run. In the other two, the baseline did not free the space of a deleted file within 120 s.

"Sustained" is the rate between 25% and 80% of an 8 GiB file.

The ratios to fio depend on the host. These are of commit `60ede1c`; the first three rows have 15 runs on three
machines.

| Measure | Target | Result |
|---|---|---|
| First checkpoint, both copies against fio | 0.9 | 1.07 (0.82-1.26), at 1,112 MiB/s (731-1,276) |
| Cold restore against fio | 0.7 | **Missed:** 0.61 (0.42-0.82), at 1,739 MiB/s (999-1,897) |
| `ldfs get` against fio | 0.7 | 0.81 (0.57-0.97) |
| One server on tmpfs with one copy and 4,000 connections, sustained GB/s | 2.1 | **Missed:** 2.02 (1.93-2.09) |
| Checkpoint on tmpfs, five runs | | 1,972 MiB/s (1,549-2,044), which is 1.03 GB/s into each server |

The last row has two copies, and 64 writers for each server.

Suite `overwrite`, commit `9850d21`, against a checkpoint to a new file at 920 MiB/s (779-1,180):

| Measure | Target | Result |
|---|---|---|
| Overwrite of an old checkpoint | 0.8 | 1.23 (0.95-1.39) |
| `ldfs put` | 0.8 | 1.04 (1.02-1.30) |
| Zipf overlap in a 1 GiB file, with 32 concurrent readers | 0.5 | 0.98 (0.68-0.99) |
| Its slowest writer's records against its fastest's | no starvation | 0.87 (0.87-0.89) |

### Against Ceph

Commit `25da3a6` and Ceph 16.2.15, with 4 BlueStore OSDs on the same disk, two copies, SSD settings, and
authentication and debug logs off. One load driver, which is not in this repository, runs a process for each
writer through each system's client library for 4 s, and then compares every byte. The gain is against the
better of RADOS and CephFS in each run.

| Measure | ldfs | RADOS | CephFS | Target | Gain |
|---|---|---|---|---|---|
| 256 writers, MiB/s | 1,292 (1,248-1,484) | 382 (350-398) | 256 (253-277) | 2 | 3.3 (3.1-4.2) |
| 64 writers, MiB/s | 1,058 (1,016-1,145) | 260 (257-265) | 263 (245-268) | 2 | 3.9 (3.9-4.2) |
| 256 writers, p99 in ms | 15 (13-16) | 90 (88-98) | 348 (317-361) | | 6.1 (5.4-7.5) |
| Server CPU time, s/GiB | 2.90 (2.76-2.94) | 33 (32-36) | 46 (45-50) | 20 | **Missed:** 11.5 (10.8-12.8) |
| One writer, median in ms | 0.58 (0.48-0.61) | 1.85 (1.79-2.23) | 2.15 (1.96-2.34) | 8 | **Missed:** 3.6 (3.1-3.6) |
| 4,700-byte records, thousands/s | 17.7 (14.9-62.1) | 10.4 (9.2-10.7) | 8.2 (7.4-8.9) | 10 | **Missed:** 1.7 (1.6-5.8) |
| 470-byte records, thousands/s | 72 (71-78) | 3.8 (3.5-4.0) | 3.0 (2.3-3.2) | 10 | 19.8 (18.9-20.6) |

### Mounts

Suite `mount`, commit `25da3a6`: 64 processes on 4 mounts write 2 GiB. Ratios are against the C API's
1,034 MiB/s (1,027-1,045).

| Path | Target | Presized file | Extending writes |
|---|---|---|---|
| Preload library (`ldfs run`) | 0.9 | 0.91 (0.90-0.98) | 0.96 (0.91-1.02) |
| Mount alone | 0.7 if presized | 0.92 (0.89-0.94) | 0.44 (0.43-0.44); the kernel serializes them |

### Failures

Suites `failover` and `partition`, commit `25da3a6`: 8 servers and 3 managers, with the fault a quarter
of the way into an 8 GiB checkpoint. No write failed.

| Fault | Target, ms | Longest write, ms |
|---|---|---|
| None | | 145 (132-207) |
| Server killed | 1,000 | 100 (94-129) |
| Server paused | 2,500 | 1,078 (1,077-1,091) |
| Server cut off from the network | 2,500 | 1,078 (1,047-1,092) |
| Server stopped with `SIGTERM` | 300 | 96 (89-117) |
| Leading manager killed | | 206 (174-319) |

The suites `slow-server` and `saturation` use the same cluster, on commit `9850d21`.

| Measure | Target | Result |
|---|---|---|
| One server runs a third of the time: throughput 7 to 10 s later against before, on tmpfs | 0.8 | 1.08 (0.68-1.58) |
| The same on the disk (commit `25da3a6`) | 0.8 | **Missed:** 0.24 (0.20-1.56) |
| Failovers in 10 minutes of full load | 0 | 0, in one run that wrote 248 GiB |

### Space, memory and growth

Suites `retention`, `extents` and `growth` on commit `9850d21` (one `retention` run on `a38d918`), and
`compaction` on `25da3a6`. The servers that fill up have 256 MiB to 1 GiB each.

| Measure | Target | Result |
|---|---|---|
| 100 checkpoints at 80% full, oldest of four deleted: slowest against the first | 0.9 | 1.00; the first was always the slowest |
| Their bytes written per stored byte | at most 1.1 | 1.022 in each run |
| 100 overwrites of one file at 80% full, by 128 to 227 ranks: slowest against the first | 0.9 | 0.93 (0.92-0.94) |
| Their bytes written per stored byte | at most 1.1 | **Missed:** 1.13 (1.11-1.14) |
| Zipf overwrites of 20 times the capacity at 70% full | no error | No error; 191 MiB/s (179-203), 2.7 bytes written per stored byte |
| Peak memory of a server with 10 million extents | 512 MiB, the default budget | 470 MiB (461-471) |
| Its time from a restart to the first read | 2 s | 0.31 s (0.23-0.32) |
| Growing from 4 to 8 servers with 3 GiB of files, under load | no failed write | None; 8.8 s (8.0-10.9) |
| Draining back to 4 | no failed write | None; 5.4 s (5.0-6.7) |
| Deviation from an even distribution after each | 5% | Under 0.01% |

One 2 TB file on 64 servers puts 62.5 GB in 1.39 million extents on each. A server with that many extents,
of 47 bytes each, has 64 MiB of index files and uses 273 MiB (270-275) of memory at its peak. After a restart
it serves in 0.32 s (0.23-0.45) and uses 87 MiB (86-89).

### 4,000 clients

Suite `scale` on commit `9850d21` (one run on `a38d918`), and `names` on `a38d918`, with three managers.

| Measure | Target | Result |
|---|---|---|
| 4,000 clients connect, open one file with `O_CREAT`, write a byte and close: 4 servers | 2 s | 1.24 s (1.12-2.45) |
| The same with 64 servers | 2 s | **Missed:** 3.56 s (3.53-4.23) |
| Their 8 GiB checkpoint on 64 servers | | 15.6 s (14.4-16.2); longest write 3.3 s (2.1-4.5); no failover |
| The same with one server killed | no error | No error; 19.9 s (15.1-21.6); longest write 2.6 s (1.9-3.1) |
| A server's resident memory for an idle connection | 16 KiB | 1.1 KiB in each run |
| 12,000 creates and unlinks in one directory, through 128 mounts | 5 s | 4.88 s (4.51-5.02) |

### Missed targets

| Measure | Bottleneck |
|---|---|
| Checkpoint against aligned writes | The checkpoint already matches fio, and the aligned writes exceed it. Four times the writers gain nothing. |
| Cold restore | Each record is one disk read, with no read-ahead. The restore reaches 0.96 (0.90-1.09) of fio's rate of random 48 KiB reads. |
| Ingest on tmpfs | One event loop runs all of a server's protocol logic. Only socket calls and disk writes are on other threads. |
| Server CPU time, 4,700-byte records | The sends, receives and thread wakeups for each record. Two of the three runs against Ceph also had stalls (p99 of 160 to 169 ms, against 21 ms), whose cause is unknown. |
| One writer's latency | The target, 0.23 ms, is about one durable disk write. Two round trips and six thread wakeups come on top. |
| Slow server on the disk | The server was evicted in every run. The load keeps 16 GiB on the disk, so the disk's own slowdown is the likely cause. See the [result with separate disks](#a-slow-disk). |
| Bytes written when overwriting at 80% full | Compaction has to copy the live records of segments that are only partly overwritten. Writing a new file and deleting the old one avoids it. |
| 4,000 opens with 64 servers | 256,000 TCP connections and their authentication, with both ends on the same 32 cores. |

## Release 0.1.0 on separate machines

Unless noted, figures are of commit `7734101`, with default settings, two copies and 47,008-byte records.
The clock includes the opens and the connection setup. A range is that of three runs; other figures are
single runs.

The servers were 4-core virtual machines whose disks were far faster than their network. That network
is a software tunnel on the machines' own cores, with a round trip of 2 to 3 ms, and it is the
bottleneck of every run. Machines differed by a factor of 2 to 4, so there are two bounds, both
from iperf3 into all servers at once:

| Bound | Definition |
|---|---|
| Total | Half of the sum of the servers' inbound rates. |
| Slowest server | Half of the slowest server's rate, times the number of servers. ldfs gives all servers equal shares. |

### From 4 to 128 servers

Up to 64 servers, each had one 4-core client machine, 62.5 writers and 640 MiB of the file. The 128 servers
took a 64 GiB file from 64 client machines.

| Servers | Writers | Checkpoint, MiB/s | Per server, against 4 | Of the total bound | Of the slowest-server bound | Restore, MiB/s |
|--:|--:|--:|--:|--:|--:|--:|
| 4 | 250 | 289 (271-306) | 1.00 | 0.70 | 0.74 | 420 |
| 16 | 1,000 | 983 (943-985) | 0.85 | 0.51 | 0.75 | 1,671 |
| 64 | 4,000 | 3,320 (2,819-3,651) | 0.72 | 0.45 | 0.66 | 4,616 |
| 128 | 4,000 | 4,929 | 0.53 | 0.35 | 0.74 | 4,908 |

This misses the goals of 0.9 per server and 0.85 of the total bound. A larger cluster has a slower
slowest machine, and all synchronous writers queue there. Opening 256,000 connections also took 2 of
the 12 s on 64 servers.

No run has reached the 22.2 GB/s of 2 TB in 90 s. The total bound of the 128 servers was 14.9 GB/s.

### Payload routes

| Servers | `forward` (default), MiB/s | `direct`, MiB/s |
|--:|--:|--:|
| 4 | 289 | 257 |
| 8 | 848 (788-853) | 894 (893-957) |
| 16 | 983 | 960 |
| 64 | 3,320 | 3,046 |
| 128 | 4,929 | 4,295 |

The 8 servers were other, faster machines, with 500 writers. There `forward` reached 0.49 (0.49-0.52) of
the total bound and 0.95 (0.72-0.96) of the slowest-server bound. On a third set of machines it reached
397 (361-456) MiB/s, which is 0.29 and 0.37.

`direct` doubles what clients send, and frees the servers from sending payloads. Try it if your
clients have bandwidth to spare.

### A slow disk

At commit `8a4f536`, with 500 writers on 8 servers, one disk was limited to about a quarter of its load during
a checkpoint. Its server was evicted after 4 to 4.3 s. From 7 to 10 s after the fault, the throughput was
0.81 (0.55-0.83) of that before it. No write failed.

### 4,000 processes on 500 machines

3 managers, 64 servers, and 433 one-core client machines. Each writer and reader was a process.
There is no result from more machines.

| Step | Result |
|---|---|
| Write 125 GB | 33.8 s, 3,532 MiB/s: 0.53 of the total bound, 0.78 of the slowest-server bound |
| Restore it | 17.8 s, 6,709 MiB/s, no wrong byte |
| Write and restore 3 GiB in 2,938-byte records | 126,000 and 130,000 records/s, no wrong byte |
| Write 25 GiB, without and with a killed server | 9.9 s and 10.1 s; no failed write, the longest took 1.07 s |
| Overwrite 20 GB for 40 s with shifted ranks, under [`ldfs check`](../docs/internals/checker.md) | 2,948,355 calls, no violation |

During the last step, one server and one client machine each lost power, were paused, and were cut off.
55 calls returned `ESTALE` and one `ETIMEDOUT`. During the first, one server was
evicted as slow for 25 s.
