# Attaching to a mount: versions and containers

## Problem

A process got its shared memory from an abstract socket, which another network namespace cannot reach, and only if both sides had the same protocol id.
In both cases it silently used the kernel, where MPI-IO is 10 times slower with 47 KB records and over 200 times with 1 KB. Containers meet both: they can have their own network, and their image has its own copy of the library.

## Sharing memory

| Option | Result |
|---|---|
| A socket with a path under `/run` | Each container would need one more bind mount, and would be slow without it. |
| A socket inode inside the mount | The mount would call itself to bind it, and a container may see only one subdirectory or file. |
| `pidfd_getfd` | It needs Linux 5.6 and the right to trace, which Yama denies to a mount without root. |
| The process opens the mount's memfd through `/proc` | The mount is invisible in a pid namespace, and is another user's. |
| The mount opens the process's memfd through `/proc/TID/fd` | Chosen. It needs only `PTRACE_MODE_READ`, which Yama does not restrict, and no namespace of the caller matters. |

The caller names the descriptor, and the mount may be root. So it opens the link with `O_PATH`, requires the device of memfds, and only then reopens it. The seal against shrinking prevents `SIGBUS`,
and a random token at the start of the memory shows that it is the caller's.

The socket stays as the second way. Three cases worked with it and would otherwise have become slow: a library of 0.4.0, a mount that lacks the right to read the caller's `/proc` entries, and a process whose `RLIMIT_FSIZE` forbids a memfd of 259 MiB.
If both ways fail, the library prints both errors and the remedy, once for each process and mount.

## Versions

Both sides send a range of versions and their release, and use the highest common version. Without one, the library prints the release to install, and the mount logs it.
The size of an argument is part of an ioctl's number, so a struct with one more field used to be an unknown command. The mount now ignores that size, fills missing fields with zeros, and pads or cuts its reply.
So a field for which 0 is the former behaviour needs no new version. A library before 0.4.0 still falls back silently, because it never tells the mount its version.

## The packaged library in an older container

Debian's build of `libldfs_preload.so` needs glibc 2.35, through `_dl_find_object` in libgcc's unwinder and the symbols that glibc 2.34 moved. The portable build of the same sources needs 2.28, and links in seconds.
Putting it into the package would not help, though. In a container the `ldfs` command and the MPI-IO backends must load too, and Debian's builds of those need glibc 2.34 and its own shared libraries. The package's build would also
depend on a conda-forge toolchain of 1.2 GB. So the package stays as it is, and the manual binds the client archive into containers. With negotiated versions, that archive need not have the mount's release.
