# The preload library

## Problem

The kernel holds the inode lock during a FUSE write that extends a file, so the ranks of a node write one at a time. The library
has to avoid that lock and stay correct across `fork`, `exec`, `dup` and killed ranks.

## Options

**A descriptor table and a ring in shared memory** is the usual design, and was not built. The table goes stale whenever a
descriptor is closed where a preload library cannot see it (`fclose`, a raw system call), and the next write then goes to the
wrong file. Comparing the inode on each call does not tell two opens of one file apart. The mount would also need to check on
each write that the rank still lives.

**One `ioctl` for each call, with the data in shared memory** was chosen. A FUSE `ioctl` takes no inode lock. The kernel maps the
descriptor to the handle each time, so there is no table. A thread cannot exit while its request is unanswered, so the caller is
alive until the mount answers its interrupt, and the liveness check costs nothing. The price is one FUSE round trip for each call.
The data cannot travel in the `ioctl` itself, whose argument is limited to 16 KiB.

## What else was tried or left out

- The mount was to raise the kernel's cached size after each write, with a store notification of zero bytes. The kernel ignores
  that, so the library calls `fstat` before the three calls that stop at the cached size.
- Freeing a region when a socket closes would leave a descriptor in the application, which may close or replace it. The mount
  watched a pidfd instead. Linux 4.18 has none, so it now checks its attached processes once a second.
- `read` stays with the kernel. Reserving the range with `lseek`, as `write` does, cannot be undone atomically after a short read.

## Figures

Rough figures in MiB/s, from three alternating runs on a shared machine with a load average of 17 to 22 on 32 cores:
`ldfs bench checkpoint --writers 64 --size 2GiB` on 4 servers, with 4 mounts and a file that was not presized.

| Servers on | C API | Preload library | Mount alone |
|---|---|---|---|
| tmpfs | 1,265, 1,759, 1,523 | 1,487, 1,664, 1,667 | 648, 645, 655 |
| One disk | 491, 635, 598 | 608, 662, 618 | 328, 337, 308 |

With a load average above 100, seven pairs of runs on tmpfs gave the library 0.78 to 0.95 of the C API. The largest item in the
mount's profile is `sendmsg` to the servers, at 22%, so a ring was not tried.
