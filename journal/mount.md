# The mount and the kernel's cached size

## Problem

With direct I/O and zero timeouts the kernel still keeps a file size, and acts on it without asking: it truncates to it after
a failed asynchronous write, ends some reads at it, appends at it, and serializes writes beyond it.

## The truncate after a failed write

Its request is identical to that of `ftruncate`.

| Rule | Result |
|---|---|
| Refuse a truncate after a failed write on the handle | Misses writes that fail inside the kernel. `io_submit` with an unreadable buffer sends no write and still truncates (a test shows it). |
| Refuse a truncate to exactly the cached size | Refuses a real `ftruncate(0)` after another node wrote. |
| Read `/proc/TID/syscall` | Needs ptrace permission. |
| **Require the thread's preceding `getxattr("security.capability")`** | Chosen. A real truncate always sends it, provided the mount never answers `ENOSYS` or negotiates `HANDLE_KILLPRIV_V2`. Tested on Linux 7.3 only; a kernel that omitted it would fail `ftruncate` with `EIO`, not lose data. |

## Reads that end at the cached size

Keeping the cached size at the maximum, and giving `stat` the real size in a reply that the kernel discards, would fix these
reads and make extending writes parallel. It was rejected without being built: `lseek(SEEK_END)` uses the cached size, and the
kernel ignores that call's reply if any other reply arrived meanwhile. HDF5 would then see a file of 8 EiB.

`copy_file_range` raises the cached size so that a copy loop reaches the real end. A store notification of zero bytes did
nothing. One of a byte works, but locks a page whose holder may be waiting for the event loop, and could cache that byte. So it
is sent from a second thread, with a null source. docs/applications.md lists what remains.

## Identifying the call

The announcement rule lost data. `fallocate` and `copy_file_range` send the same `getxattr`, so a failed `io_submit` after
either passed as a real truncate. Rejecting `/proc/TID/syscall` for its permission was wrong: the usual mount runs as root.
The mount now uses both. `/proc` decides for `ftruncate` and `io_submit`; the announcement, which those two calls now consume,
decides for io_uring and for callers that cannot be traced. The file reads "running" until the caller sleeps, so it is polled.

The same file shows `RWF_APPEND`, which the kernel does not pass on. Only a write that ends beyond a lower bound of the cached
size needs the check. io_uring's flags cannot be read, so that case remains.

## `lseek(SEEK_END)`

The kernel discards the call's own reply if it took another meanwhile, and then returns the other's size.

| Option | Result |
|---|---|
| A new node id for each lookup | Not built. Measured elsewhere: 128 concurrent opens took 0.74 s against 0.1 s. Open files would also show as deleted in `/proc`. |
| Discard the other replies with an invalidation | Not built: it can discard the reply of a seek that the mount has not read yet. |
| Hold other replies until the seek has its size, and raise the cached size to it | Exact for a growing file. We expected the remaining window for a shrinking one to be negligible, but the first test of it failed: resuming a server releases both calls at once. |
| **Also `stat` the caller's descriptor twice from a thread of the mount** | Chosen. Only a reply can lower the size. It runs only if a larger size was reported before. |

A preloaded write beyond the cached size now raises it before it returns, so an asynchronous read finds it.

## Extending writes

With an exact `SEEK_END`, the rejected idea of a very large cached size became usable in a narrow form. The mount raises the size
by 1 TiB while it holds a write, and so the inode lock, and only after two threads have extended the file and none has appended.
Any later reply lowers it again. [client-io-loops.md](client-io-loops.md) has the gain. Release 0.3.0 replaced this margin with a
[sentinel](sentinel-size.md).

## Mappings

Page faults are served, and `sendfile` and `splice` are refused by their call number. Python maps read-only with `MAP_SHARED` on
an `O_RDWR` descriptor, which needs `FUSE_DIRECT_IO_ALLOW_MMAP`. That flag also admits writable shared mappings, and no request
announces them.

| Writable shared mappings | Result |
|---|---|
| Fail the writeback | Silent loss for programs that do not check `msync`. |
| Fail the page fault | `SIGBUS` in linkers, which used to fall back after `ENODEV`. |
| Write the pages | Reverts other nodes' bytes in those pages. |
| **Write the bytes that differ from a copy of the page as it was read** | Chosen. The copies are in a temporary file, so memory is bounded. |

That choice was wrong. An older store replaced a newer synced `pwrite`, and a store that left some bytes equal to the copy's mixed two
nodes' values. Release 0.3.0 drops the flag, so the kernel refuses all shared mappings. Under `ldfs run`:

| Read-only shared mappings | Result |
|---|---|
| Map privately instead | `mprotect` makes it writable, and its stores vanish. |
| The same, and refuse that `mprotect` | Not built. It needs a table that follows `munmap` and `mremap`, or a scan of `/proc/self/smaps`, and misses raw calls. |
| **Map a second, read-only descriptor without direct I/O** | Chosen. The kernel enforces it. An `ioctl` announces the open, so it needs no manager and works for an unlinked file. |

Linux 7.3 answers `sendfile` from a mapping's pages without a request.

| Option | Result |
|---|---|
| Expire the pages | Not built: running programs would fault forever, and a window would remain. |
| Drop them on each `open`, `mmap` and `close`, and in the preload library | Kept, but a live mapping still gave outdated bytes on the plain mount. We wrongly concluded that nothing more was possible. |
| Pass only mappings through to a second, hidden mount | Not built. It needs root too, and a backing file for every open. |
| **A fanotify permission mark on each mapped file** | Chosen. Receiving the event opens the file, which drops its pages. It needs root, and `read` triggers it too. |

## Signals

`dd` handles `SIGINT`, so ending only killed callers' calls was not enough. Failing on every signal would break programs with timers,
since FUSE ignores `SA_RESTART`. The call is cancelled a second after the signal, because cancelling a write resets a shared connection.

## pjdfstest

With the special types taken out of its loops, so that they hide nothing, it found that writes kept the set-ID bits and that an
unlinked file was unusable. What still fails creates a hard link or special file, or expects a directory's link count (`rename/24.t`).

## Choices of release 0.1.0

- Page cache reads are refused. `sendfile` and `MAP_PRIVATE` cannot be told apart, and serving either leaves outdated pages.
- `O_APPEND` was refused at first, since writing at a freshly queried size loses concurrent appends. See append.md.
- `fallocate` cannot be a truncate, which would cut a concurrent writer's bytes. It writes one zero byte, only if no newer version covers it.
- A write is copied once out of libfuse's buffer, and one thread serves the kernel and the network.

Rough figures from a 1 GiB checkpoint on a shared machine and disk (load average about 20 on 32 cores), with 64
writers on 4 mounts, in MiB/s:

| Variant | Three alternating runs |
|---|---|
| C API | 508, 420, 645 |
| Mount, presized | 513, 471, 515 |
| Mount, extending | 286, 311, 326 |
| Preload, presized | 443, 525, 520 |
| Preload, extending | 430, 470, 514 |
