# Where the mount and its libraries fall short of the guarantees

## Problem

The manual lists cases in which a client's call can return old bytes, hide an error or change other bytes. Each was examined again for a fix or a clear error.
The arguments come from reading Linux 6.12 and the libraries, unless a linked note reports a run.

## Results

| Id | Case | Result |
|---|---|---|
| W14 | A mapping misses later writes | A shared one now shows [its node's appends](bugs/N453-mapping-misses-an-append.md), and [an extension after a lock](bugs/N452-mapping-size-after-a-lock.md). Otherwise a load from a mapped page makes no call, so nothing can refresh or fail it. Only invalidations from every writer to every mapper could, and writes would then wait for dead nodes. |
| W14 | Without `ldfs run`, a mapping of a remotely extended part | `SIGBUS`, which is an error and no wrong byte. `mmap` [sends no request](bugs/N44-kernel-limits.md). |
| W15 | A short count hides an error; an unidentified call splits a piece | No fix; [two attempts failed](bugs/N44-kernel-limits.md). The next call, `fsync` or `close` gives the error. Under Yama, a long write [no longer replaces a younger one](bugs/N16-long-calls-through-a-mount.md). |
| W16, W17 | A false end of file in io_uring, or in copies without `ldfs run`; old mapped pages in a copy | The kernel [sends no request](untraceable-callers.md). |
| W18 | An untraceable `RWF_NOAPPEND` at the cached size; the offset after a first io_uring read, or after an append | The request [equals an ordinary one](bugs/N44-kernel-limits.md), and the reply has no offset. |
| W19 | A shared file offset after a failed long call | The call returns an error. The library cannot take its range back once another process has used the next one. Failing all calls until a seek is impossible, because `SEEK_SET` sends no request, and the other process need not have the library. A short count instead of the error would look like the end of the file. |
| W19 | `close_range` during an append | [Fixed.](bugs/N31-dup2-during-write.md) |
| W20 | Fortran without a guard rewrites neighbours | A shared runtime now gets [`EIO`](bugs/K11-libraries-without-the-preload-library.md). A library that drops a returned error [does so on any file system](bypassed-libraries.md). |
| W20 | A library hides an error without `ldfs run`, with `RTLD_DEEPBIND`, or after its mount has died | No code of ldfs is in that call, and ldfs has [returned the error](bugs/K11-libraries-without-the-preload-library.md). Runtimes other than gfortran and flang remain untested. |
| W20 | flang without a guard deletes its file | In a trial on a local disk, flang 19 did so too after an injected `ETIMEDOUT`. Its `unlink` equals that of a program that removes a file which it cannot open, so refusing it would fail correct programs. That refusal was not built. |
| W21 | netCDF's and Python's buffers rewrite gaps; Fortran's stay stale; an interrupted `nc_enddef`; HDF5's fill values | Their calls [equal a program's own](bypassed-libraries.md), and give the same result on a local disk. |
| W22 | An MPI library's own MPI-IO | Its opens for writing now give [`EPERM`](bugs/K11-libraries-without-the-preload-library.md), unless `/proc` hides the rank. Refusing all hidden callers would refuse every program in another pid namespace, and `sshd`'s children on a mount without root. |
| W22 | Ranks of other launchers; Open MPI's own reads hide errors | Without a launcher's variable, a rank [looks like a serial program](mpi-ranks-without-preload.md) that links MPI. A read changes no neighbour's bytes, and ldfs has returned its error. |
| W23 | An HDF5 read past the end of the file reports its whole length, with zeros | Only HDF5 gets that count, and it would itself return zeros there. With the true count it [zeroes the wrong bytes](../docs/internals/mount.md#mpi-io), and an error would fail its reads of unwritten data. |
| W31 | A growing file's mapping shows zeros after a stall in a lookup | [Nothing reports](bugs/N190-delayed-truncation.md) the end of the kernel's truncation. |

## Rejected: an option for mounts that cannot trace their callers

It would name the risks, but remove none, and a mount without root would no longer start by default.

## Correct programs under `ldfs run`

[N201](bugs/N201-guard-takes-loader-lock-after-fork.md) is fixed. The notes of [K21](bugs/K21-static-runtime-misattribution.md), [K18](bugs/K18-some-ranks-without-ldfs-run.md), [N246](bugs/N246-duplicate-keeps-flock.md), [N202](bugs/N202-guard-reads-program-from-failed-mount.md)
and [N247](bugs/N247-locked-virtual-source.md) have the attempts for the others.
