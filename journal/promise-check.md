# Independent check of the promises

For each release, a model that wrote none of the code made this check and wrote this record.

## Release 0.5.0

**On the final code, 11.9 million calls under 433 fault episodes returned no wrong byte, size or name, and lost nothing.** Earlier commits had two faults, both fixed:

| Fault | Outcome |
|---|---|
| A recovery brought back an unlinked file, in `/lost+found`. | Fixed, as are the lost names that [the review of the namespace journal](namespace-journal-review.md) found in the simulator |
| `ldfs manager recover` cleared the clean flag of every encoded file. A file with a lost group then gave `EIO` permanently, although its cells were intact. The others survived only one lost disk, with the health `ok`. | Fixed in `0b8dbce1`, and checked again |

### Method

The recorder and the checker share no code with `ldfs check`. One machine ran 3 or 5 managers, 4 to 11 server hosts and 4 client hosts, each in its own network namespace,
with an ext4 image for each disk. Clients used the C API with single calls and lists, mounts with and without I/O threads, and `ldfs run`; one host had a timeout of 0.8 s.
The faults were kills, pauses, power losses, partitions, deposed primaries that one client still reached, lossy and slow links, held packets, and wiped, rolled-back, corrupt, hung and full disks, singly and
overlapping. Each run ended with a power loss of all nodes, a read of everything and a scrub. The rules of [0.2.0](#release-020) were extended:

| Promise | Workload | Rule |
|---|---|---|
| Batches of neighbouring ranks | Strided records and lists under `ldfs run`, also of over 8 MiB; two jobs on one file; reads across a growing end; killed ranks; long `write` calls | Each range is linearizable. A list read counts exactly the bytes that it has filled. |
| Atomic truncates | Three readers sample the size and records behind the cut, while the truncate runs, fails or is killed. | None sees the old state after another has seen the new one, or a third state. |
| `fallocate`, `SEEK_DATA` | Rounds of writes, truncates and extensions | The size equals a model, and no acknowledged byte is in a hole. |
| Overlapping writes | Overlapping calls and lists | No write replaces one that started over 500 ms and 1% after it. `ESTALE` needs a concurrent write of the same bytes, one that started under 1 s earlier, or restarts of `replicas` servers. |
| Names, attributes, ACLs | Directories, links, renames, modes, owners, times, extended attributes and ACLs, each call from a random mount | Each `stat`, and an open by another user, equals a model. No inode number repeats, and `/lost+found` stays empty. |
| One result for each change | Four clients create, rename and unlink one name together. | Exactly one succeeds, or at most one if a call fails. |
| The namespace journal | Wiped and rolled-back caches of two or all managers, backups of all managers, and `manager recover`, also with a wiped server | The same rules |
| Quotas | Three mounts create files up to a directory's limit. | The limit is never exceeded, `EDQUOT` comes at most one file earlier, and `ldfs du` is exact at the end. |
| MPI-IO | Strided collective, independent, nonblocking and split calls under MPICH and Open MPI | Exact bytes and gaps. A collective error reaches all ranks, and fails the close. |
| An encoded file is an ordinary file | `ldfs encode` between and during the writes, truncates and appends of the other workloads | Their rules |
| It survives two hosts | Directly after an encoding, two hosts are killed, paused, corrupted or wiped, also with a power loss of all nodes or a recovery. | Every encoded file reads back, also after `accept-data-loss`. |

As controls, the recorders planted 25 faults: lost, torn, late and delayed writes, lost ranges of a list, stale reads, false holes, a truncate in two steps, and lost changes of names and attributes.
Each was reported in a run of 8 s. A lost `fallocate` was reported only once every such call was dropped, and not every fourth.

### Runs

Each range of a list counts as a call. Other programs kept the load average of the 32 cores at 30 to 170.

| Code | Workloads | Fault episodes | Calls | Result |
|---|---|--:|--:|---|
| `bc53ce82` to `c648b93a`, 9 runs with an earlier recorder | Records, lists, truncates, appends, locks, names | 434 | 6,749,982 | **An unlinked file in `/lost+found`** |
| `6ecddd6c`, 6 runs | All but parity | 215 | 6,189,247 | No violation |
| `0ce74b82` to `3e3d9a2a`, 11 runs | Those that each change affected | 272 | 6,343,542 | No violation |
| `f57931fc`, 2 runs | Parity | 27 and an aborted run | 1,124,981 | **Encoded files lost after a recovery.** The C library crashed, which ended with the fix of `gf_mul()` in `d4c2aa62`. Two rolled-back members of a group gave zeros; the manual now states that limit. |
| `d4c2aa62` to `f9c28174`, 8 runs | Parity | 197 | 4,247,660 | No violation. One run lost stripes because it wiped two hosts before a scrub had repaired two corrupt ones, which P7 excludes. |
| **`70c85cd6`**, 3 runs | Neighbouring ranks: short calls and lists | 83 | 6,151,832 | No violation |
| The same, 2 runs | Long calls, also with three copies | 72 | 1,110,508 | No violation |
| The same, 3 runs | Records, truncates, appends, locks; substitutes | 48 | 981,723 | No violation |
| The same, 3 runs | Names, ACLs and quotas, also with five managers | 105 | 194,517 | No violation |
| The same, 1 run | MPI-IO | 16 | 458,808 | No violation |
| The same, 5 runs | Parity: 4+2 with two and three copies, and 8+2 | 109 | 3,016,299 | No violation |

`70c85cd6` has the final product code. On it, the checker reported nine calls, which the manual explains. The first two rules were then corrected:

| Calls | Report | Explanation |
|--:|---|---|
| 1 | `EIO` of a write after only 4 ms | It was resent after a reset, and another client had started to write the same bytes 0.4 ms later. A resend has no window of 10 ms. |
| 7 | `EIO` of writes while the managers refused to serve from a backup | The files had been encoded since their open, so each write needed a manager. |
| 1 | A write with a timeout of 0.8 s failed after 4.6 s | It went through the kernel, and reached the mount only when a resize of the file on that node had timed out. |

### Stalls

Eight single faults on the final code delayed a read or write for longer than the harness expects. No read or write reached the default timeout.

| Stall | Cause |
|---|---|
| Five of 1.0 to 1.8 s, against 1 s; one had no fault | Probably the machine's load |
| 4.1 and 4.6 s beside a hung disk | Probably the 3 s for which a server keeps a group that only it has whole, and the merge |
| 10.4 s beside a hung disk | Probably a call that lasted into the next episode, a power loss of all servers |
| On `7b920048`, up to 7.2 s after all clients had lost their links to one server: 3 of 17 episodes | Overlapping writes took that long, and appends up to 3.4 s; no other read or write exceeded 2.5 s. The code suggests resend reservations, which refuse each other for up to 5 s. It is a known issue. |

A few blocking locks timed out after 60 s, during series of faults. In the one run that was examined, no client got the lock until the faults had paused.

### Review of the changed tests

| Change | Verdict |
|---|---|
| The swarm accepted a forgotten retry after the probe `storage.early_expiry_pass` | **Loosened.** As with the options for short applied tables, it turned off the whole check of `ESTALE`, even if no entry expired. A write now needs a competing call in every run, and 4,300 seeds pass. Truncates and extensions stay exempt in such runs. |
| Parity's changes of the swarm and the fault driver | Not loosened. They add modes, and the checker is unchanged. |
| The slow server of `LargeGroupTest` has a quarter of the speed instead of an eighth | Justified: its eviction was a second fault, after which copying is correct. All assertions stay. |
| `test_neighbors_share_requests` counts requests only for lists | Narrowed, because single records are now batched only behind queues. A unit test covers that, and the bytes are still compared. |
| The set-ups of five external fault tests follow the namespace journal and access times | As strict |

The ordering rules of these changes were read against the counterexamples of the design, and no fault was found: reused epoch confirmations, the mount's batches, rounds that the followers finish, opens on the
connections' loops, the limit of stored inodes, deferred backfill, the release and deletion of shadows, and the server quorum that omits two hosts.

### Not checked

- Byte quotas, access times, the delay of modification times, the atomicity of `fallocate`, mappings, Fortran, netCDF, HDF5, upgrades, credentials and the shares of jobs.
- Parity on a full cluster, with several disks in a host, and `encode_idle_time`.
- Separate machines, drift of clocks, and the bound of 10 ms for resent writes.

## Release 0.3.0, second check

No call returned a wrong byte, and none got `ESTALE` without a failure. **One write timed out although its group was available; that is not fixed.**
The recorders and checkers are those of the [first check](#method), whose control with rolled-back disks again gave violations in both.

### Runs

| Machines | Commit | Events | Calls of `ldfs check` | Calls of the second recorder | Result |
|---|---|---|--:|--:|---|
| 20, `bench/run_cluster_job.py` | `fd4d321` | A server, the leading manager and a client each lose power, pause and are cut off | 1,042,756 | | No violation; only the calls in flight at the client's power loss have no result |
| 20, planned | `fd4d321` | 3 `SIGTERM`s, 2 drains, 3 servers in turn at 200 Mbit/s | 278,851 | 3,218 | No error; the longest call took 13.2 s |
| 20, congestion | `fd4d321` | A server and a client at 100 Mbit/s, a server at 50 | 168,574 | 1,476 | **1 list with `ETIMEDOUT`** |
| 20, failures | `fd4d321` | 9 power losses (3 of all servers), 4 partitions, 2 pauses, a lossy server, a drain | 296,380 | 7,367 | No violation |
| One, 3 runs | `0c7e642` | 48 kills, pauses, wiped disks and handovers; two and three copies | 850,606 | 14,786 | No violation; no error in the run with only handovers |
| One, 4 runs | `0c7e642` | A server at 20 to 200 Mbit/s | 625,071 | | No error |
| One, 2 runs | `0c7e642`, `ab9ac59` | 27 kills and disk faults on ext4: shutdown of one or all, no space, corrupt blocks, failing sectors | 331,527 | 14,785 | No violation; nothing unrecoverable |
| One | `0c7e642` | 12 kills, and `manager recover` twice under load | 151,193 | 5,573 | No violation; all 70 new files whole, 31 of them in `/lost+found` |

The 20 machines were 3 managers, 8 servers and 9 clients with one core each. Six clients used CUBIC, so their mounts sent without a copy; so did most
runs on one machine, with Reno. The job left out the client that had been cut off from a server, and restored 8 GB without a wrong byte after a kill and a restart.

These ran on one machine, on `0c7e642`, while one to four servers were killed or paused:

| Promise | Workload | Result |
|---|---|---|
| MPI-IO | 1,572 strided writes under Open MPI: collective, independent, nonblocking and split | 23 failed, blocking collectives on all ranks, and again at close. No gap changed. |
| Fortran | 1,854 runs with direct access, under flang and three linkings of gfortran | 71 failed, and no error was hidden. No neighbouring record changed. |
| P10 on mounts | 11,362 appends through `O_APPEND`, `pwritev2` and io_uring | Each is there once, whole and in order. The 971 others with `EINTR` wrote nothing. |

The first check's 12 trials of P11 and 16 of P4 passed again.

### The timeout

Nothing had failed. A list of 178 records through the C API started 6.7 s before the limit of 100 Mbit/s on one server ended, and returned after its
timeout of 30 s, with `ETIMEDOUT` for five adjacent records. From 9.5 s after its start, other processes' writes of those records mostly took 1 to 3 s, and
the same process's next calls succeeded. No read saw its bytes in those records.

The cause is not established, and the error's message was not recorded. On one machine, 18 such limits under 3,660 calls did not reproduce it.

### Review of the changed tests

All changes to the tests of `8a604ac` up to `ab9ac59` were read. None loosens an asserted limit or removes a case. These change a test's input or expectation:

| Change | Verdict |
|---|---|
| The common ends of stalled links got a working link | The former input is now suspected after 2 s instead of 0.4 s. That is documented, and has its own test. |
| The balancing run scales four byte limits of the product with its speeds, and draws the speeds from another generator | The limits are the same, but a seed's results cannot be compared with earlier ones. |
| The etcd log is extended by 1,050 entries instead of 10,500 | Justified: snapshots are ten times as frequent, and one is still required. |
| Two grant tests expect a grant for every piece after a slow reply | Justified by that change of behaviour. |
| The simulator's cleanup waits for a file's replacement | Justified: the wait has a timeout. |
| Frames count as sharing a buffer only within 64 bytes of each other | Justified: the frames of one buffer still count, and at least one batch must. |

### Not checked

- MPICH, netCDF, HDF5, upgrades, access control, a full cluster, the direct payload route and congested request memory.
- On separate machines: MPI-IO, Fortran, `manager recover`, three copies, lost disks, more than 20 hosts, and `116e1f8`.
- The `ESTALE` after 125 ms of silence, which the guarantees list as a known fault, did not occur.

## Release 0.3.0, first check

No call returned a wrong byte. **One promise was broken, and is not fixed: a slow server gave `ESTALE`.**

### Method

`ldfs check` ran its `mixed` and `lists` workloads for P1 to P11, and on separate machines also `checkpoint` in lists of 178. A second
recorder and checker, which share no code with it, used the C API and two mounts under `ldfs run`, with calls of 1 to 1,024 records of
47,008 bytes. The longest exceed both windows.

| Promise | Workload of the second recorder | Rule |
|---|---|---|
| P1 to P8 | Overlapping lists and contiguous calls on one file | Each record's part of a stripe is whole and linearizable, allowing 50 ms between hosts' clocks. |
| P5 | A writer of 178 to 900 records is killed, or times out. Another client overwrites part of them, and they are read twice. | The failed write replaces no later one. |
| Planned moves | The first workload, with timeouts of 30 s | No error |
| P11 | A lock's holder, or its mount, is paused in a list until its lease expires. | The list and the unlock fail, and the next holder's bytes stand. |
| P4 | Lists of up to 48 MB with a timeout of 1 s, while all servers are paused | They fail after about 1 s. |

As controls, the second checker reported P5 when deaths were logged too early, and both checkers reported P1 and P3 when disks were rolled
back with one replica.

### Runs

| Machines | Commit | Faults | Calls of `ldfs check` | Calls of the second recorder | Result |
|---|---|--:|--:|--:|---|
| One, 10 runs | `7113454`, `638d3c4`, `92c144d` | 243 | 4,841,040 | 57,941 | No violation |
| One, 2 runs | `9fa12e4` (final) | 48 | 1,739,311 | 15,400 | No violation |
| 13, planned moves | `2783a83` | 4 | 162,987 | 1,446 | No error |
| 13, failures | `2783a83` | 20 | 484,435 | 14,743 | No violation |
| 13, planned moves | `9fa12e4` | 4 | 131,331 | 1,234 | **2 lists with `ESTALE`** |
| 13, failures | `9fa12e4` | 20 | 411,850 | 12,944 | No violation |

**One machine:** 2 to 7 servers, two and three copies, both payload routes; kills, pauses, wiped disks, killed managers and paused mounts.
Six runs had only drains, added servers and `SIGTERM`, one of them with a mount paused during each drain, and no call failed.
The 24 trials of P11 and 32 of P4 passed, half of them on the final commit. The slowest of those lists failed after 1.15 s.

**Separate machines:** 3 managers, 5 servers, 4 client hosts and a collector. The planned moves were two `SIGTERM`s, a drain and a throttled
server. The failures were 7 power losses (of single servers, all servers, all managers and a client), 6 partitions and 4 pauses (both also of
the leading manager and of clients), a throttled server, a `SIGTERM` and a drain. The scrubs after them were clean.

### The broken promise

One server's network was limited to 200 Mbit/s for 17 s, starting 1.3 s after `ldfs server resume` had ended a drain. In the next 8 s, two overlapping
list writes of one host through the C API returned after 3.6 and 3.9 s, with `ESTALE` for 18 of 178 and 20 of 400 records. No server was down,
and the leader logged no eviction. The bytes obeyed all rules.

The cause is not established. A guess is that the client replaced a congested connection. The same plan gave no error on `2783a83`,
but one run of each does not show a regression.

### Review of the changed fault tests

All changes that removed or replaced lines in the tests of `99b5bfa` were read. Those not listed are as strict or stricter.

| Change | Verdict |
|---|---|
| `eviction_count` no longer included stalled links, so a limit of 0 accepted them | Loosened, and restored |
| No test required mode 0600 in `/lost+found` | Loosened, and restored |
| No suspicion if 9 of 256 servers are silent or have stalled links; the limit became 65 | Loosened. It is now 5 for silence. For links it stays 65, with a reason in [capacity-control.md](capacity-control.md). |
| Short pauses may cause one failover for each server, instead of one in all | Justified by timeouts for each server. The limit of 300 ms stays. |
| Reads are repeated until one goes to the backup; damage goes to whichever servers have the copy | Justified for other seeds. Every read is checked. |
| A transient read error is a bad block, and a failed sync has `EIO` | Justified: `DiskErrorTest` covers outages and the other codes. |
| No client pause starts after a seed's faults have ended | Justified: a pause is a fault. |
| The simulator's planned changes have no short timeouts, dying callers or locks | Justified, except that only the pauses of the lock workload had to go. |
| Writable mappings, etcd's quota, errors at `MPI_Wait`, `SIGBUS` for static Fortran, netCDF's call counts | Justified by those changes of behaviour. |

### Not checked

- MPI-IO, Fortran and netCDF, `manager recover`, upgrades, access control, and full, corrupt or unreadable disks.
- P9 and P10 through mounts, or with a checker other than `ldfs check`.
- On separate machines: three copies, lost disks, and more than 13 hosts.

## Release 0.2.0

### Method

The clients and the checker were written for this check, and share no code with `ldfs check`. 42 to 78 processes
recorded each call's arguments, times and result, through the C API, two mounts and `ldfs run`, with timeouts of 0.7 to 60 s.

| Promise | Workload | Rule |
|---|---|---|
| P1 to P8, list I/O | Adjacent unaligned ranges, each with one writer; single and list calls | A read has a whole version that was sent, and is no older than any that was acknowledged or read before. |
| P5, P6 | Eight writers of the same ranges (from `662a082`) | The history of each range is linearizable. |
| P9, mappings | Readers hold a file that renames keep replacing | Whole content, no older than the open; `ENOENT` only after a lease could expire. |
| P10 | Appenders, a sequential writer and followers | Each record is there once, whole and in order. Followers read the final bytes and no early end. |
| P11 | A counter under shared and exclusive locks | No conflicting holders, and no lost update. |
| Names | Creates, renames and unlinks | The final directory matches the acknowledged calls. |
| No stale cache | One process uses one file through all interfaces, with truncates and mappings | Each result equals that of a byte array. |

As a control, disks were rolled back with one replica. The checker then reported violations in every row but P11.

**One machine.** 3 managers and 5 servers, two of them with two disks, each in its own network namespace; two and three
copies, and both payload routes. The faults were kills, pauses, wiped, rolled-back and corrupt disks of servers and managers,
drains, killed mounts, expired leases, partitions, broken and one-way links, and throttled servers.
In 14 runs, 2,913,157 calls under 557 faults broke no rule. Of those, 312,489 calls and 75 faults were on the final code,
`ca1f800`.

**Separate machines**, on `7caadd2`, which lacks only the last changes to eviction and balancing. 3 managers, 5 servers and
4 client hosts with two mounts each. The same workloads and a checkpoint of 2.3 GB ran through:

- 6 power losses that dropped unsynced writes, among them one of all nodes and one of all servers and managers;
- 4 partitions, and 4 pauses, one of them of a client host for 26 s;
- a corrupt manager, a wiped server, and the destruction of a server and of the leading manager.

The 310,291 calls broke no rule. No write of the checkpoint failed, every record was restored, and the scrub was clean.

The first evaluation allowed 50 ms between clocks, and reported that two hosts' locks overlapped by 9 ms. That rule applied
the allowance in only one direction. Since no read ends before its value exists, the record itself bounds the offset of those
clocks to 8.6 to 22.9 ms. With each clock corrected by the midpoint of its bounds, all rules hold with no allowance.

### Faults found

Directed scenarios found the first four. None of them needs a rare interleaving.

| Fault | Promise | Outcome |
|---|---|---|
| 200 files were deleted while the servers' file systems were full. After a crash of all nodes and `manager recover`, all were back without their data, and reads succeeded. | Deleted files stay deleted | Fixed, and checked again |
| A crash of all nodes straight after a revocation, and `manager recover`, made the credential valid again. | Revocation is permanent | Fixed, and checked again |
| `manager recover` deleted an unlinked file that was open. | P9 | Fixed, and checked again |
| With `eb8f961`, a write that had waited 0.5 s at a paused primary was resent, and replaced a later acknowledged write. That is linearizable, so no history checker reports it. | P3 | Reverted, and checked again |
| A scrub reported bytes without a valid copy while the other copy's server was throttled. The next scrub was clean. | None; a false alarm | The message now says "on a server that answered". |

### Other scenarios

Each ran on an earlier commit, from which the figures are, and passed again on `7caadd2`. There, with two copies, the
throttled primary moved no read to its backup, so only the run with three copies tested such reads.

| Promise | How checked | Result |
|---|---|---|
| `manager recover` | Also after a crash of all nodes, with a wiped, lost or rolled-back server, and with damaged recovery files | All files whole, under their names or in `/lost+found`; no inode reused |
| Upgrade from 0.1.0 | The old cluster killed under load; the first start interrupted 8 times, or a server and a manager wiped | All bytes and names |
| One disk of a host fails | ext4 frozen, then shut down, under load; swapped disks and shards | No failed write; the longest took 0.5 s |
| Full servers | Unequal file systems, filled 4 times; logs and locks on a full cluster | 97% of what `df` reported fitted, unless another program took the space; only `ENOSPC`; nothing lost |
| Reads from a backup | The primary throttled, then the backup wiped, or cut off with the reader | None of 57,536 reads stale; other servers than the primary served at least 768 |
| A lost lock | Nine kinds of call, with `flock` and `fcntl` | All fail, and the next holder's data stands |
| Dying appenders and lock holders | 150 processes killed while servers were paused | No violation |
| Writable mappings | Two mounts and three other writers share pages, 400 rounds | No stale or lost byte |
| MPI-IO errors | 106 strided writes under MPICH and Open MPI, of which faults failed 33 | Errors on all ranks and at close; gaps unchanged |
| Fortran errors | 627 runs with three kinds of linking, of which 24 failed | None hidden; no neighbouring record changed |
| Revocation, expiry, key rotation | Also with stopped and paused nodes | No access afterwards |

### Review of the changed fault tests

All changes to the tests of `70b0426` were read. Those not listed are as strict or stricter.

| Change | Verdict |
|---|---|
| The trace of syncs ran only without io_uring, which is the default | Loosened. A test of the ring's flags now closes the gap. |
| No test required twice the throughput despite a server that was always slow | Loosened, and restored. |
| The fault driver accepts `ENOLCK` | Loosened. The checker now reports it for a descriptor without a lock. |
| A paused server is now evicted, and the trial eviction of a slow one is gone | Justified by the faster failover and the balancer. The limit on a write fell from 1.3 to 0.3 s. |
| Tests of a full server have no spare, and a full cluster may be `degraded` | Justified: a spare now takes over. |
| Locks, appends, mappings and unlinked files no longer give errors, and MPI's atomic mode does | Justified by those features. |

One test of this release was narrowed: that a slow server fails no overlapping write is now required for a slow disk, and
no longer for a slow network, where such a write can get `ESTALE`.

### Not checked

- A missing sync after an `O_DIRECT` write, torn blocks, drift of monotonic clocks, and five managers.
- On separate machines: three copies, several disks in a host, MPI-IO and `manager recover`.
- Kernels other than 7.3, mounts without root, forged requests, the packages and the client archive.

## Release 0.1.0

The check of commit `89e0a84` found no broken promise.

### Runs

**Separate machines.** 3 managers, 5 servers, 4 client hosts and a collector without faults; two
copies, both payload routes, timeouts of 1 to 20 s. While 32 clients of `ldfs check` recorded:

- 56 power losses that dropped unsynced writes: 10 of all nodes, 5 of all servers, 11 of all managers;
- 24 partitions, 12 of them one-way, 9 pauses, and a server's wall clock moved by an hour;
- two servers destroyed, with `health: ok` in between, and one of them replaced;
- the leading manager destroyed and replaced, and another's disk wiped in a power loss of all nodes.

A second client, written for this check on the C API, kept and verified its own log. It reported both
files that were damaged on purpose in a rehearsal.

**One machine.** `ldfs check` ran beside 256 writers on 4 servers in tmpfs, through 72 kills, pauses
and restarts: with two copies, with three, under ThreadSanitizer, and with 16 KiB send buffers. Under
that load the socket threads did more than half of the sending.

### Results

| Promise | How checked | Result |
|---|---|---|
| P1 to P6 | `ldfs check verify`: 871,357 calls on separate machines, 451,659 on one | No violation, no unread byte |
| P7, P8 | The same record, across the lost disks | No `EIO`, no lost write |
| Acknowledged changes of names survive | Second client: 19,104 creates, 19,017 renames, 4,742 unlinks | All names and contents as expected |
| A checkpoint survives a power loss of all nodes, and a missing server | `bench restore`; SHA-256 against a copy on a local disk | Equal |
| Disjoint writes to a new file never get `ESTALE` | 44 checkpoints on separate machines and 157 GB on one, under faults, all restored | No error, no wrong byte |
| Open files work without managers | Second client for 33 s; two mounts | No error; `fstat` and `fsync` took the documented 3 s |
| Redundancy returns by itself | `status` after a server was destroyed, then a second lost disk | `ok` after 33 s; nothing lost |
| Copies agree | `ldfs scrub` at the end of each run | Nothing repaired, mismatched or skipped |
| A write or rename on a mount is visible on every node | 8,474 writes on two mounts, with and without the preload library, through 8 server kills | All read back; the longest took 0.13 s |
| Unsupported calls on a mount fail | Locks, `O_APPEND`, `mmap`, `sendfile`, execution, links, extended attributes, unlinked files | The documented errors |
| Access control | Three users on mounts; user, node, edited and foreign credentials; etcd without a certificate | Allowed and refused as documented |

**One delay is unexplained.** In a checkpoint on separate machines that began right after
`ldfs server remove`, the longest write took 5.3 s. None failed, and no node logged a warning. Ten
repetitions, one of them on other machines, stayed below 0.5 s. It may have been a stall of a machine,
but 5 s is also how long a client polls the servers for routes before it asks a manager.

### Reviews

| Commit | Finding |
|---|---|
| `89e0a84`, sends on socket threads | No race, reordering or lost wakeup found. A stream holds at most 8.5 MiB of unsent bytes, and servers peaked at 356 MiB. Clients' borrowed buffers never reach these threads, but only because no client's event loop has a listener. |
| `6f2c448`, `ENOSPC` in the simulator | Stricter than its parent: it only adds conditions. It still excuses some `ENOSPC`, which the test before `a3b5cfa` did not. Its upper bound is loose, because it compares one server's live bytes with the sizes of all files. |
| `e10b70a`, the power-cut test | As strict: `degraded` with no degraded group and exactly two live managers is the former `ok`. |
| `0281ed8`, the voter guard | Correct by reading, and the managers recovered from every power loss with it. No test reproduces the window that it closes. |

### Not checked

- On separate machines: three copies, five managers, mounts, and more than 13 hosts.
- Rolled-back, corrupt and full disks, torn blocks, and drift of monotonic clocks.
- A missing sync after an `O_DIRECT` write, because these machines keep such writes in a power loss.
- Reads with fewer live failure domains than copies, forged capabilities, MPI-IO, the package and its units.
