# The open of a shared file

## Problem

The opens of a checkpoint are inside its time. With 64 servers, 256 ranks on 32 mounts sent these requests for one open each, counted at the receivers:

| File | To managers | Size queries | Epoch confirmations | Fence queries | Transactions |
|---|--:|--:|--:|--:|--:|
| New | 823 | 261 | 177 | 13,243 | 0 |
| Large | 924 | 12,285 | 89,103 | 13,677 | 0 |
| Large, `O_TRUNC` | 1,520 | 8,266 | 74,835 | 24,656 | 18 |

The first write took one or two raises of the stripe bound for each mount. `fsync` and `close` took three requests to a manager for each mount, and none to a server, so they were left alone.

## Decisions

| Cost | Chosen | Rejected, and why |
|---|---|---|
| The size in a lookup | The reply has the last known size, unless the kernel would use it. An open queries it, unless the file gets a writer's sentinel. The size is loaded when that sentinel ends. | A flag that a lookup sets and any query clears: a query that started before the open could clear it. |
| Fences | The open asks the home group for the stripe bound, and then only the groups below it. `O_TRUNC` needs none. | Asking at the first write instead: a fence that arrives 10 ms after a call's start is useless, so an overwrite after an open could get `ESTALE`. An open of a large file for overwriting therefore still asks every server that the client has used. |
| The raise during a failover of the home group | The open loads the bound. After 25 ms a raise also asks the backups, since a committed bound is valid on any member. | The bound in the namespace: a job with a barrier opens before the first raise. Raising it when many clients open a file: shared logs would use all groups for ever. |
| A node's truncates, which the kernel serializes | The mount finds `O_TRUNC` in `/proc`, uses the open's handle, and skips a truncate if another has started since the open did. | `FUSE_ATOMIC_O_TRUNC`: the kernel then sets its cached size to 0 at an unknown time, which defeats the sentinel. |
| Staggered truncates of an empty file | The transaction stays prepared for twice its prepare time, and each further batch costs one epoch confirmation. | A size query that finds 0: without a tombstone, the delayed write of a killed job could land after the truncate (P5). Lowering the bound at a truncate: each write would have to carry the generation of its bound. |
| Two round trips of a size query | All groups at once. Those that are behind the home group are asked again only if its generation is new to the client. | |
| Epoch confirmations of a size query | The client asks all members, and compares their epochs: 64 requests instead of about 1,100. | |
| The first map, 375 KB with 1,024 disks | The manager names eight primaries. It sent 3 GB to 8,192 mounts, and now sends 8 MB. | Loading it when the mount starts: clients of the library would not gain. |
| Attributes with directory listings | Not built on the mount. | With entry and attribute timeouts of 0, the kernel repeats both requests for each `stat` after `READDIRPLUS`. Any other timeout shows stale names. `stat` runs its size query beside its request to a manager instead. |

`tests/models/file_transaction.pml` has neither the parallel size query nor the transaction that stays prepared. `stripe_bound_test.cpp`, `transaction_test.cpp` and the swarm cover them.

## Figures

Suite `shared-file`: 64 servers and 3 managers on tmpfs, 1,024 ranks on 128 mounts, 32 cores, three alternating runs. The second column includes the namespace journal.

| | 0.4.0 | 0.5.0 |
|---|--:|--:|
| 1,024 opens of a new file, s | 1.18 (0.79-1.24) | 0.18 (0.17-0.23) |
| The same on mounts that have no connections yet, s | 1.33 (1.02-1.42) | 0.21 (0.14-0.25) |
| Of a large file, s | 0.70 (0.55-1.55) | 0.33 (0.22-0.50) |
| Of a large file with `O_TRUNC`, s | 3.6 (2.8-6.3) | 0.15 (0.13-0.29) |
| Servers' CPU time for each open of a new file, ms | 21.6 (17.8-21.9) | 0.13 (0.13-0.19) |
| Of a large file, ms | 13.0 (11.9-20.4) | 2.7 (2.1-3.6) |
| With `O_TRUNC`, ms | 73 (57-93) | 0.67 (0.67-0.95) |
| Requests to the managers for each open of a new file | 4.2 (3.5-4.3) | 4.25 (4.25-4.28) |
| The three managers' CPU time for it, without etcd, ms | 0.54 (0.36-0.58) | 0.18 (0.17-0.24) |
| `stat` of a file of 1 byte, ms | 20.6 (18.2-25.9) | 1.67 (1.38-1.78) |
| `stat` of a file of 240 MiB, ms | 21.1 (19.0-24.0) | 4.2 (3.6-4.6) |
| Size of the small file through the C API, ms | 4.4 (3.4-8.1) | 0.24 (0.22-0.26) |
| Of the large file, ms | 4.1 (3.7-7.4) | 2.4 (1.9-2.4) |
| Truncate of the small file, ms | 14.0 (12.7-16.8) | 0.68 (0.60-0.77) |
| Of the large file, ms | 15.9 (11.9-18.0) | 16.4 (15.2-28.4) |

The steps alone, with the names still in etcd, from counts of 256 ranks' requests and single runs on a loaded machine:

| Step | Before | After |
|---|--:|--:|
| No size in lookups: size queries for the opens of a large file | 12,285 | 0 |
| Fences below the bound: fence queries for a new file | 13,243 | 212 |
| Shared truncates: requests to the coordinator; transactions | 256; 18 | 64; 3 |
| One round without confirmations: size of the large file, ms | 8 to 14 | 2.0 |

An `MPI_File_open` of 16 ranks on 2 mounts took one open, 28 lookups and two lease updates at the managers, and for a new file no request to a server. An open through the C API took one open, one request for the map and two lease updates on a new client.

In the simulator with 1,024 disks, 16 times the clients (8,192) took 18 times the CPU time for the first checkpoint and 16 times for the opens of the existing file. Both are mostly fence queries.

## What did not work, and what is left

- **65,536 opens in 2 s are not shown.** The managers still get about four requests for each rank, and 0.18 ms of CPU time in all three while they are far from saturation. That projects to 12 s of CPU time; what batching saves at saturation is unmeasured.
  The kernel runs a node's `O_CREAT` lookups of a name that it has not cached one at a time, so neither they nor the opens that follow share requests. A reply to another rank's request would be valid if that was sent after the call
  began, but the mount cannot prove that a thread's lookup of the directory belonged to the same call. Comparing registers or the path leaves cases in which it would return a stale name. Under `ldfs run`, [the library now supplies that proof](creating-opens.md).
- **`stat` is 12 times as fast as in 0.4.0, not 15**, and 5 times for a large file. A small file's is four round trips to a manager.
- **One truncate of a large file is no faster than in 0.4.0.** It returns after the decision now, but the prepare alone is one commit in each of 1,024 groups, which is all that 0.4.0 did. Half of its CPU time is system calls
  of the replication, since each of a primary's groups has another backup. Batching the prepares for each server would not change that.
- A call that joined a prepared transaction first had the age of the prepare, so a resent write could follow a truncate that had started up to 0.5 s after it. The outcome now carries the delay of the last call.
- A client still asks each disk for its fences before its first write. That is 1,024 requests beside the 52,000 records of a node in the target job, but most of the time of a shrunk simulation.
- The benchmark first used a Python barrier, which wakes processes one at a time, and so hid the sharing of requests.
