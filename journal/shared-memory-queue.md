# One shared-memory queue between ranks and the mount

## Problem

One mount moves 1.7 GiB/s in lists and 1.1 with single records, and its shared memory had three paths.

| Path | Library | Agent | Used for |
|---|---|---|---|
| Range | `Slot::transfer_range` | `read_range`, `write_range` | One range of up to 8 MiB; appends; the rank's checksum; deferred verification |
| List | `Slot::transfer_batch` | `run_list` | Up to 65,536 ranges and 8 MiB; lists that are not ascending, slot by slot |
| Window | `Window` | `PreloadWindow` | Longer ascending calls |

They differ in how a call is cut, how its start is recorded (`is_split_call`, `call_number`), how the caller's life is shown (a waiting request or a robust mutex) and how a short read is reported.
Each record costs one FUSE request: a read of `/dev/fuse`, a coroutine with its `FuseRequest`, a reply, and a wakeup on each side. The requests of different ranks are never merged. The library also makes a `statx` and an `fcntl` for each call.

## What must stay

1. **The kernel resolves the descriptor.** A table of descriptors goes stale ([preload-library.md](preload-library.md)), and the handle carries the access mode and the locks.
2. **P5.** No piece is sent for a dead rank.
3. **Signals.** The thread waits in the kernel, so handlers are deferred, and a fatal signal cancels the call.
4. **The rank can change its memory at any time,** so the agent reads each field once and checks it.
5. A piece is never cut, all pieces of a call count from its start, and overlapping ranges apply in list order.

A ring that the agent polls, with a futex for completions, breaks 1 and 3. So **each call keeps exactly one ioctl as its anchor,** and the queue removes everything else.

## Decision

A slot is one queue, and `kRunQueue` its only command. A call is one transfer, several in sequence (appends and lists that are not ascending), or concurrent transfers under the robust mutex.

- **No ring counters.** The first design published submissions through shared counters. A long call makes about one ioctl for each 2 MiB, so the sets of submitted and completed transfers travel in the ioctl, and no memory ordering is needed.
- **Group order without a sort.** The rank chains the stripes of its call by group, in scratch pages of the slot, since a signal handler may not allocate. Chains start in the order of their first offsets, which alternates the servers and keeps a
  contiguous call in order. 6,500 strided records over 1,024 groups become under 1,100 requests. MPI-IO passes up to 500,000 ranges in one call, so PnetCDF and HDF5 need no change.
- **The layout** stays in the slot from the last call, so only a first long call asks for it.
- **The rank computes the checksums of all writes.** It does not verify reads, as first planned: a damaged chunk can have another file's bytes, which must not reach its memory. The mount receives into the slot and verifies there.
- **No adapters.** The documents of 0.4.0 say that a library of another release uses the kernel, and it does.
- **Batching and cores:** see [client-pool.md](client-pool.md), which also has the machine and the figures of the queue without I/O threads.

| Checkpoint; MiB/s, and the median CPU s/GiB of the ranks and the mount | Lists | Lists of 4,700 bytes |
|---|--:|--:|
| A call of up to 8 MiB is one transfer | 3,452, 3,158, 3,357; 0.60, 0.35 | 2,136, 2,173, 1,899; 1.05, 0.45 |
| **The same with huge pages in the slot (kept)** | 4,045, 3,391, 3,473; 0.53, 0.29 | 2,171, 2,158, 2,365; 0.77, 0.39 |
| Calls from 2 MiB on are planned by group, without huge pages | 3,567, 3,065, 3,544; 0.69, 0.52 | 1,898, 2,130, 2,134; 1.18, 0.63 |

I expected the last row to gain, by overlapping the copy with the transfers. With many ranks they overlap anyway, and the client groups a transfer itself. Huge pages save 13 to 17% of the mount's time, which is in pinning pages for the socket.
The group order of long calls was not timed by itself.

## Long `write` calls

They go through the kernel, and were 2 to 6 times slower than in 0.4.0 ([the decision](write-at-the-file-offset.md)). The library now holds a slot's mutex during the call, so a `WriteStream` keeps running between the kernel's requests.
For a traceable caller, each request still waits for its own bytes, so the count and the offset stay exact. The mutex also replaces the reads of `/proc` for later requests, and the next part is copied during the current request.
For an untraceable caller, only the last request waits for all bytes, and the library subtracts those that are lost, as before, but now up to 8 MiB and one stripe.

One writer of 64 MiB calls, 4 servers on tmpfs, MiB/s; the second pass of each of three runs.

| Call | Before | Now |
|---|--:|--:|
| `write` | 502, 515, 469 | 961, 877, 994 |
| `write`, untraceable | 178, 195, 187 | 1,109, 1,047, 1,240 |
| `write` without `ldfs run` | 482, 524, 511 | 650, 620, 735 |
| `pwrite`; 0.4.0's `write` took the path of "Before" | 1,226, 1,251, 1,195 | 1,743, 1,635, 1,804 |

So a stream is still about a fifth below that path, and a tenth if untraceable. The kernel sends one request of 1 MiB at a time, and a traceable caller's bytes are copied twice.
