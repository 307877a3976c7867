# A preloaded `write` is one system call

## Problem

The library ran `write` as `lseek(length, SEEK_CUR)` and transfers through shared memory. Between those calls the file offset covered bytes
that were not written. A signal handler that wrote and exited left a hole ([N153](bugs/N153-offset-after-jump.md)), a raw `dup2` could move
another file's offset ([N31](bugs/N31-dup2-during-write.md)), and a failed call could not return its range once another process had advanced
the offset. Three rounds of fixes had each added a special case.

## Decision

Every `write` and `writev` that does not append goes to the kernel, which locks the offset, holds a reference to the description and defers
handlers. The reservation is deleted. The descriptor lock and the deferral of signals stay, because appends and positional calls of over 8 MiB
are still several system calls. They cannot leave a hole: their worst outcome is `EBADF`, or [N246](bugs/N246-duplicate-keeps-flock.md)'s held `flock`.

The kernel splits a call after 256 pages, inside a piece. The mount already completed a piece from the caller's memory. It now also does so
under `RLIMIT_FSIZE`, and reads 8 MiB ahead, so that eight pieces run in parallel.

A mount without root cannot read that memory under Yama, and pieces must stay whole under `ldfs run` there too.

| Option for an untraceable caller | Result |
|---|---|
| Several system calls, cut at stripe boundaries | 1 MiB of unaligned memory has 257 pages, and another writer's record could land between the calls. |
| A copy of the call's bytes in shared memory | It doubles the memory of a call of up to 2 GiB. |
| `PR_SET_PTRACER` | A process has one such value, and MPI libraries set it for their own copies. |
| The library announces the length, and the mount keeps an incomplete piece until the next request | Chosen. |

With the last option the kernel has counted the pending bytes when a later request fails. The library asks for their number and seeks back. That seek is not atomic, and a killed
caller does not make it. So with an untraceable caller, a shared offset is still unreliable after a call of several requests has failed. The same holds for a failed `read` of
several requests, which the library turns from a short count into an error.

## Figures

One writer, 4 servers, MiB/s, four alternating runs of 0.4.0 and this change. The load average was 34 to 45 on 32 cores, so only the ratios count.
The Fortran program writes six arrays of 64 MiB to an unformatted stream, after a 4-byte header. The other makes 2,000 `write` calls of 47,008 bytes.

| Case | Servers on | 0.4.0 | Now |
|---|---|---|---|
| Fortran stream | tmpfs | 941, 1,220, 1,205, 856 | 360, 451, 400, 374 |
| Fortran stream | Disk | 572, 885, 828, 389 | 333, 327, 391, 300 |
| The same, untraceable | tmpfs | 928, 1,197, 927, 906 | 184, 169, 164, 151 |
| The same, untraceable | Disk | 687, 1,015, 1,112, 622 | 123, 144, 129, 120 |
| The same, without `ldfs run` (the gain of reading ahead alone) | tmpfs | 156, 161, 141, 130 | 418, 405, 365, 300 |
| 47 KB records | tmpfs | 86, 77, 74, 31 | 91, 79, 68, 63 |
| 47 KB records | Disk | 23, 34, 41, 8 | 31, 38, 45, 24 |

Short writes already used the kernel, and do not change. **One long stream is 2 to 3 times slower, and 6 times for an untraceable caller.** The window overlapped the
rank's copy with the transfers. Now the copy of a batch, its write and the kernel's eight requests run one after the other. Under `strace` at a load average of 50, a batch took 2 ms to copy, 16 to 29 ms to write, and 7 ms for its other requests.
The write waits for the slowest of its eight pieces, while the window kept eight running. Skipping `/proc` for requests whose bytes are already written gave 332 to 417 MiB/s against 299 to 409; that is within the noise, and drops a check, so it was left out.
A larger batch would take that much memory for each writing thread of the node.
To overlap them, a batch must keep running between two requests, when nothing shows that the caller is alive (P5). The robust mutex of a slot would show it;
see [the queue](shared-memory-queue.md).

Without the sentinel, as under a finite `ulimit -f`, the kernel runs a node's extending `write` calls on one file one at a time ([N97](bugs/N97-serial-waits.md)). `pwrite` and MPI-IO do not wait.
