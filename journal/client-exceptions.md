# Where the mount and its libraries fall short of the guarantees

## Problem

The manual lists cases in which a client's call can return old bytes, hide an error or change other bytes. Each was examined again for a fix or a clear error.
The arguments come from reading Linux 6.12 and the libraries, unless a linked note reports a run.

## Results

| Case | Result |
|---|---|
| A mapping misses later writes | A shared one now shows [its node's appends](bugs/N453-mapping-misses-an-append.md), and [an extension after a lock](bugs/N452-mapping-size-after-a-lock.md). Otherwise a load from a mapped page makes no call, so nothing can refresh or fail it. Only invalidations from every writer to every mapper could, and writes would then wait for dead nodes. |
| A short count hides an error; an unidentified call splits a piece | No fix; [two attempts failed](bugs/N44-kernel-limits.md). The next call, `fsync` or `close` gives the error. Under Yama, a long write [no longer replaces a younger one](bugs/N16-long-calls-through-a-mount.md). |
| A false end of file in io_uring, or in copies without `ldfs run`; old mapped pages in a copy | The kernel [sends no request](untraceable-callers.md). |
| An untraceable `RWF_NOAPPEND` at the cached size; the offset after a first io_uring read, or after an append | The request [equals an ordinary one](bugs/N44-kernel-limits.md), and the reply has no offset. |
| A shared file offset after a failed long call | The call returns an error. The library cannot take its range back once another process has used the next one. Failing all calls until a seek is impossible, because `SEEK_SET` sends no request, and the other process need not have the library. A short count instead of the error would look like the end of the file. |
| `close_range` during an append | [Fixed.](bugs/N31-dup2-during-write.md) |
| Fortran without a guard rewrites neighbours | A shared runtime now gets [`EIO`](bugs/K11-libraries-without-the-preload-library.md). A library that drops a returned error [does so on any file system](bypassed-libraries.md). |
| netCDF's and Python's buffers rewrite gaps; Fortran's stay stale; an interrupted `nc_enddef`; HDF5's fill values | Their calls [equal a program's own](bypassed-libraries.md), and give the same result on a local disk. |
| An MPI library's own MPI-IO | Its opens for writing now give [`EPERM`](bugs/K11-libraries-without-the-preload-library.md), unless `/proc` hides the rank. Refusing all hidden callers would refuse every program in another pid namespace, and `sshd`'s children on a mount without root. |
| An HDF5 read past the end of the file reports its whole length, with zeros | Only HDF5 gets that count, and it would itself return zeros there. With the true count it [zeroes the wrong bytes](../docs/internals/mount.md#mpi-io), and an error would fail its reads of unwritten data. |
| A growing file's mapping shows zeros after a stall in a lookup | [Nothing reports](bugs/N190-delayed-truncation.md) the end of the kernel's truncation. |

## Rejected: an option for mounts that cannot trace their callers

It would name the risks, but remove none, and a mount without root would no longer start by default.

## Not attempted

The notes of [K18](bugs/K18-some-ranks-without-ldfs-run.md), [N246](bugs/N246-duplicate-keeps-flock.md), [N201](bugs/N201-guard-takes-loader-lock-after-fork.md), [N202](bugs/N202-guard-reads-program-from-failed-mount.md),
[K21](bugs/K21-static-runtime-misattribution.md) and [N247](bugs/N247-locked-virtual-source.md) stand as they were.
