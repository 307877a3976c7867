# One shared-memory queue between ranks and the mount

A design from reading the code. Nothing here has been built or measured.

## Problem

One mount moves 1.7 GiB/s in lists and 1.1 with single records, and its shared memory has three paths.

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

## Design

A slot becomes a queue: a control page, 128 submission entries, 128 completion entries and the data pages. The window is already this, so it is the base, and the other two paths go.

```cpp
struct Submission {       // One transfer: whole pieces, at least 64 KiB unless it is the last.
  uint32_t position;      // Of its table of ListRange in the slot.
  uint32_t range_count;
  uint32_t data_position; // Page-aligned, so that the socket can splice it.
  uint32_t flags;         // kIsAppend, kHasChecksums, kWaitsForEarlier, kIsLast.
};
struct Completion { uint32_t index; int32_t error_number; uint64_t byte_count; uint64_t end_offset; };
struct QueueControl {     // Each counter has its own cache line.
  std::atomic<uint32_t> submission_tail, completion_tail, completion_head, is_agent_idle;
  pthread_mutex_t owner_mutex;
  uint64_t deferred_signals;
};
// kRunQueue{token, slot_index, operation, inode, is_first_step, min_completion_count}
```

- **A short call** is one submission with `kIsLast` and one `kRunQueue`. The waiting request shows that the caller lives, so it takes no mutex. That is today's range path, with a table of one range.
- **A long call** binds the queue to the file with its first ioctl, and holds the robust mutex. It then publishes submissions by raising `submission_tail`. The agent reads that counter whenever one of the slot's transfers completes,
  so the rank makes another ioctl only to wait, or if `is_agent_idle` is set. Each side stores its own word and then loads the other's, both sequentially consistent.
- **Order.** `kWaitsForEarlier` starts a transfer after its predecessors have completed. The library sets it for appends and where a list stops ascending. That replaces the slot-by-slot loops, `kIsIncomplete` and `is_split_call`; `is_first_step` replaces `call_number`.
- **The stripe size** is needed to cut. Today a window asks with an empty first step. Keep that step only for calls over one slot.
- **Checksums** for each range go into the table, computed by the rank while it copies. Today only a write within one aligned MiB has one, and the agent's loops compute all others.
- **Reads** pass the slot's pages to the client as the destination. The completion has each range's stored checksum, and the rank verifies while it copies out. It resubmits a corrupt range with a flag that makes the agent verify and repair.
  That deletes `DeferredCopy` from the agent, and with it `reply_ioctl_after`.
- **Batching.** The agent's loop first drains all ready requests, and then starts their transfers. Pieces for one server that arrive in one iteration share a `sendmsg`. Calls stay separate, since each has its own start, timeout and result. No timer is needed.
- **Cores.** `OpenFile`, `KernelCache` and the regions belong to one loop, through which every request passes. Give each I/O loop a clone of `/dev/fuse` (`FUSE_DEV_IOC_CLONE`) and a read-only snapshot of each handle: capability, lock keys and whether the sentinel is set.
  With the sentinel and without locks, a transfer needs nothing else; `change_count` and the minimum size become atomics. Other transfers hop to the main loop as today. `AgentFile` is the interface behind which this happens.
  The kernel gives a request to any reader, so a slot's state must be owned by the loop of its first step, and later steps are forwarded to it.

## Long `write` calls

They go through the kernel now, and are 2 to 3 times slower than in a window ([the decision](write-at-the-file-offset.md)). With the queue, the library can hold the slot's robust mutex around the system call and name the slot in `kAnnounceWrite`.
The mount may then keep writing ahead between two requests, and answers each request once its bytes are durable.

## Compatibility

`kRunQueue` is version 6. While the mount accepts versions 4 and 5, `kTransfer` and `kAdvanceWindow` become adapters that fill submissions, about 60 lines. They can go once the minimum version is 6.

## Order of work, with a measurement after each step

1. The queue in the agent, with the adapters; the present tests then cover it. 2. The library's one path; delete `transfer_range`, `transfer_batch` and `try_window`. 3. Checksums in the rank. 4. Reads into the slot. 5. Draining before starting. 6. Transfers on all loops.

The risk is step 6, and it is the only one that scales with cores. An ioctl takes a request of the connection's single queue lock, so measure the rate of empty ioctls from 64 ranks first. If that is below 100,000 a second, 47 KB records cannot exceed 4.4 GiB/s, and only lists can fill a faster link.
