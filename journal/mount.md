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

## Other choices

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
