# Requests that the mount cannot interpret

## Problem

Some FUSE requests have two meanings, which only `/proc/TID/syscall` tells apart. Yama, a mount without root, or another pid namespace hides that file. The mount then guessed, and each
guess had a case with a wrong result (N44, N101, N118, N119). Refusing such callers altogether would end mounts without root, so only the ambiguous request fails.

## Decisions

| Guess | Wrong result | Now |
|---|---|---|
| A write at the cached size, below the end and into a hole, is positional. | An `RWF_APPEND` landed in the middle of the file. | `EINTR`, after which the repetition is unambiguous. |
| A page read of a caller whose memory map is hidden is a page fault. | `sendfile` returned old pages, or the padding of the last page. | `EINVAL`, on which copies fall back to `read`. |
| A descriptor with `O_NOATIME` beside an overlayfs belongs to a copy-up. | The same. | Only where the caller's descriptors are hidden. Otherwise they decide. |
| A process without `[aio]` or `[io_uring]` in its memory map truncates by itself. | By reading, a ring with `IORING_SETUP_NO_MMAP` has neither, so the kernel's truncate after a failed write could remove bytes. | `EINTR` for each such truncate that would remove bytes. |
| An io_uring call whose queue is unreadable has an explicit offset. | On kernels that keep the offset, all calls used the same one. | `EOPNOTSUPP` on those kernels. |

**The cost of the first row** falls on C programs without `ldfs run` that write at exactly the size that `lseek(SEEK_END)` has just returned, or at the cached size under `ulimit -f`, while another node extends the file.
A test with 6 such ranks got `EINTR` in both cases. Python, gfortran, HDF5 and libstdc++ repeat the call, and C stdio reports it.

**The cost of the second** is `SIGBUS` in a hidden caller's mapping. So the mount accepts three kinds of evidence that need no `/proc`: the kernel's flag for an executed file, an `ioctl` that the
preload library now sends after each `mmap`, and a descriptor that has read an ELF header, as the dynamic loader does. The last is no proof, but a wrong result needs a `sendfile` of a program
that is being rewritten, through the descriptor that has read its header.

**A failed attempt.** The first version trusted the `ioctl` even where the memory map is readable. It outlasts `munmap`, so a later `sendfile` was served, and repeated for minutes under timer signals
([N200](bugs/N200-sendfile-livelock.md)); `test_random_calls` showed that on a ThreadSanitizer build. The `ioctl` now only names the process whose map to read, unless the caller's map is hidden.

| Rejected by reading, for the second row | Why |
|---|---|
| Leave a marker page, which `mmap` would drop | Each change of the size or time drops it too, which is exactly the dangerous case. |
| Fail the first requests, since a page fault retries once more than a copy | A program that falls back from `copy_file_range` to `sendfile` sends the same sequence. |
| Store the new bytes in the padded page before the size rises | `fuse_notify_store` raises the size first. |

**For the last row,** refusing every read of a process that has a ring would be exact, but would fail `read()` in runtimes that keep an idle one. So only a read at an offset that the description may have
read before is refused. The first read at the file offset returns the right bytes and leaves the offset unchanged; its request equals `read()`.

`FailedWriteGuard` stays. It guesses nothing, only refuses, and is all that keeps a hidden static gfortran program from writing its buffer over other records.

## What neither a fix nor an error can cover

In each case the kernel sends no request, or one that equals an ordinary call's. [The manual](../docs/applications.md#limits-that-come-from-the-kernel) states them as limits.

| Limit | Argument |
|---|---|
| A false end of file while the node appends or maps; the offset after an append; a split piece of an unidentified call; `RWF_NOAPPEND` | [N44](bugs/N44-kernel-limits.md) |
| A copy of a file that the node maps returns its old pages, or their padding | [N101](bugs/N101-padding-of-last-page.md), [N118](bugs/N118-old-pages-in-a-copy.md). The mapping's own page faults leave those pages, so refusing the copy's page reads would not remove the case. |
| A short count before an error | POSIX allows it, and the next read gets the error or the bytes, never a false end. `fuse_direct_io` returns an error only if no earlier request has succeeded. Buffering whole calls failed; see [N44](bugs/N44-kernel-limits.md). The mount logs the error, and `ldfs run` returns it. |
| A mapping is cut after a stall inside the kernel | [N190](bugs/N190-delayed-truncation.md). Nothing reports the end of `truncate_pagecache`, and the page that it zeroes needs no request. |
| A writer's `FIONREAD` | [N175](bugs/N175-fionread.md) |
| `..` after another node's move | [N40](bugs/N40-renames-of-two-nodes.md) |
| Two nodes both `flock` a directory | The kernel's operations for FUSE directories have no `flock`, so the lock is local. The mount sees only the `OPENDIR`, which equals that of a listing. |

The tests drop `CAP_SYS_PTRACE` from a mount by root, or hide the system call with a mock. No mount by another user was run.

**Tests.** `test_append_follows_a_remote_hole`, `test_mount_hidden_callers.py`, `test_untraceable_ring_is_refused_on_a_kernel_that_keeps_the_offset`.
