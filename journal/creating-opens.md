# Opens with `O_CREAT` from 1,024 ranks of one node

## Problem

65,536 ranks on 64 nodes with 2 cores each should open one new file, write a record of 47,008 bytes and close it within 5 s. Emulated mounts opened it in 1 s, but real ones did not finish.

**The model.** One mount and its 1,024 processes are pinned to 2 cores, in a network namespace of their own. 64 servers on tmpfs and 3 managers share 4 other cores. The kernel had no netem, so a process
forwards the packets between two TUN devices with a round trip of 1.6 ms, and counts them. It does not charge the 50 µs that a packet costs on the real machines. The job is `ldfs run -- ldfs bench checkpoint --posix` with one record for each rank.
Other work ran on the machine's other cores.

**Where the time went.** The same ranks took 0.6 s without `O_CREAT`, and 3.2 s with it. Ranks that find no cached name queue for the directory's exclusive lock, and each holds it during its lookup.
So they left the kernel one by one, 3 ms apart, and none of their later requests met another's. Each rank cost 7 packets at the managers, and 80 at the servers, mostly for its own fence queries.

## Options

A reply to another rank is valid if its request was sent after this rank's call had started. FUSE does not say when that was.

| Option | Result |
|---|---|
| The library first opens without `O_CREAT` | Not built. The kernel also runs the lookups of a missing name one at a time. |
| The lookup guesses, and `OPEN` verifies the name | Not built again; see [N29](bugs/N29-program-on-mount.md). It would need no library. But the kernel can fail the call before `OPEN`, as with `ENOTDIR` if the guessed file has become a directory in the path. |
| The start time in unused bits of `mode` or `flags` | Not built. A program that passes a random mode would get an outdated name, and kernels add flags. |
| The start time in the unused registers of `openat` | Not built. A raw system call bypasses other wrappers and thread cancellation, and `fopen` cannot make one. |
| **The start time in a record on the caller's stack** | Chosen. The call itself is unchanged. The mount reads 1 KiB above the stack pointer, and only if it has a reply to offer. |

The start time alone is not enough. If a directory is renamed into the path during the call, an earlier reply about a name inside it could give a file that never had this path. So the request must also follow the thread's previous reply.
For the same reason, a shared truncate must follow the lookup, and not just the start. The library reads the clock with a system call, since libfaketime replaces the function. The mount ignores a record from another time namespace.
These rules missed a name that changes while the call waits; see [N870](bugs/N870-shared-lookup-of-a-changed-name.md).

## Figures

Three alternating runs. Each row adds one change. The leader's time leaves out its idle load, which varies by about 30 ms.

| New file | Seconds | Packets at the managers | Leader's CPU, ms | Packets at the servers | Busiest server's CPU, ms | Mount's CPU, ms |
|---|---|---|---|---|---|---|
| Before | 4.46, 4.88, 5.36 | 7,430-7,490 | 650-830 | 78,000-101,000 | 102-111 | 1,520-1,960 |
| The benchmark's ranks exit after the last close | 4.13, 3.98, 3.78 | 6,620-7,230 | 640-780 | 53,000-79,000 | 79-93 | 1,500-1,630 |
| Shared lookups | 0.90, 0.86, 0.94 | 500-640 | 78-95 | 10,100-12,300 | 16-23 | 670-700 |
| Shared opens, and so fence queries and truncates | 0.79, 0.85, 0.78 | 440-460 | 53-77 | 3,370-3,440 | 15-17 | 640-700 |

The first change is none of the file system: an exit took about 2 ms of CPU time from the ranks that were still running. The first three rows below are of a small C program, whose ranks exit at once.

| Seconds | Before | After |
|---|---|---|
| An existing file of 70 MB | 4.19, 4.47, 5.35 | 0.85, 0.83, 0.95 |
| The same with `O_TRUNC`, and a barrier after the open | 3.45, 3.42, 2.08 | 0.85, 0.79, 1.20 |
| Reading it, which is unchanged | 0.53, 0.57, 0.82 | 0.72, 0.58, 0.63 |
| `ldfs bench restore`, which gains only from the later exits | 1.24, 1.37, 1.33 | 0.67, 0.62, 0.69 |

In single runs with a round trip of 10 ms, the new file took 0.79 s, with 134 packets at the managers. So the number of round trips no longer matters.

Reading a caller's process id from `/proc/TID/status`, four times for each rank, was the mount's largest item. A main thread is now recognized with `tgkill`. In three alternating pairs of runs, the job went from 0.74-0.99 s (median 0.79)
to 0.68-0.87 s (0.73), and the mount's CPU time from 618-780 ms (668) to 525-648 ms (558).

**On 64 real nodes** with 2 cores each and 64 servers, before that last change, 65,536 ranks took 4.4 s in one run, and their restore 2.2 s. Half of the nodes had opened the file after 1.6 s, 90% after 2.4 s, and the last, a slow one, after 3.6 s.
They had closed it after 1.9, 2.9 and 4.4 s. The managers got 14,337 requests, and the servers were idle for 73% of the time. The clients' cores were the limit.

## What is left

- **CPU time.** The job takes about 1 ms for each rank: 46% in the mount's main loop, 17% in its other threads, and 37% in the rank, mostly to attach and fill its shared memory. That profile precedes the change of the process ids, and has no other large item.
- **The leader gets one update of the modification time from each mount for each round trip,** while ranks are closing. 64 times the table's figure is 3.4 to 4.9 s, but that overstates it, since concurrent updates share commits.
  Beside 63 library clients that each kept an update in flight, the mount took 0.65 to 0.77 s, and the leader used 0.45 cores for 11,000 to 12,000 updates a second. Those had 4 packets each.
  Spacing the updates by a timer was not built: it would delay every `close` of a file that two processes share.
- **`O_TRUNC` with `fsync` and no barrier** took 1.3 to 1.7 s, and 2.7 to 3.3 s with a round trip of 10 ms. Probably the ranks' truncates and syncs alternate on the inode's lock, and each sync holds it for a round trip. Such ranks erase each other's records anyway.
- **Programs outside `ldfs run`,** `openat`, `creat` and unidentified callers still wait for one round trip for each earlier rank. So do all opens on a kernel that discards no replies, where lookups are not identified.
