# Errors that the layers above the client hide

## Problem

The kernel splits a read into requests of 256 pages, and returns a short count if a later one fails. Serial netCDF filled the rest
with zeros and wrote them back; gfortran returned `IOSTAT=0` with half an array. Under `ldfs run`, a read had to be short only at
the end of the file, restore the offset on failure, and keep readers that share an offset disjoint.

## A short count

Compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Reserve the range with `lseek`, as `write` does, and read through shared memory | A reservation beyond the end of a growing file cannot be returned: bytes are read twice or skipped. |
| Read the rest after a short count | With a shared offset the two parts need not be adjacent. A failure takes two timeouts. |
| The mount reads the whole call at its first request | It would also serve the plain mount, but needs up to 2 GiB for each caller, and permission to trace it. |
| **The kernel reads; the library asks the mount why the count was short** | Chosen. Success keeps the kernel's semantics exactly. Only a count that ends on a page boundary after 30 pages costs an `ioctl`. |

`aio_read` runs in a thread of glibc, so `aio_error` and `aio_return` complete it with `pread`.

Reads under `ldfs run` did not change measurably. An idle 32-core machine, 2 servers on tmpfs, four alternating runs; medians and ranges:

| | Release 0.2.0 | After |
|---|--:|--:|
| Restore of 3 GiB by 100 ranks, MiB/s | 2,276 (2,123-2,342) | 2,204 (2,160-2,228) |
| `dd`, 20,000 reads of 4 KiB, s | 6.98 (6.56-7.13) | 6.52 (6.49-7.06) |
| 10,000 of 47,008 bytes | 3.68 (3.37-3.90) | 3.79 (3.62-4.15) |
| 128 of 8 MiB | 1.76 (1.59-1.86) | 1.77 (1.70-1.92) |

## Runtimes that hide an error

| Runtime | What it does | Found by |
|---|---|---|
| gfortran | Reports a failed formatted read as the end of the file | A fault test |
| gfortran | After a failed unformatted read, keeps its old buffer for the new offset | Recalled from its source, not reproduced |
| gfortran, flang | Ignore a failed `fstat` in `OPEN`; gfortran then says "Non-existing record number" | Opening during an outage |
| flang | Drops the error of the write in `CLOSE` | A fault test |
| `numpy.fromfile` | Never calls `ferror`, and returns a shorter array | The restore through every interface; we had not suspected it |

So each failed call of these ends the program. Letting gfortran's unformatted errors through would keep `IOSTAT=` useful, but a
repeated `READ` could then return another record. Intel's, NVIDIA's and Cray's runtimes were not available, and are left alone.

A static program loads no library. Tracing it from `ldfs run` would change its pid and exclude debuggers. Instead the mount examines the caller
after a failure, and sends `SIGBUS` to a static Fortran program whose environment names the preload library. That costs nothing before a failure.

A mistake: the mount first shared the runtimes' marker strings with the library. The `ldfs` program then contained them, and a failed
write of `ldfs run -- ldfs bench` ended as a Fortran program's.

## Asynchronous reads

A read of `io_submit` or io_uring is split in the same loop, so a later part's failure gives a short count. Compared by reading the kernel's source:

| Option | Result |
|---|---|
| Negotiate `FUSE_ASYNC_DIO`, under which any part's failure fails the call | Not built. The kernel then cuts a read at its cached size, so reads become short without a failure. Writes would also release the inode's lock early, on which [the sentinel](sentinel-size.md) relies. |
| Reply with more bytes than requested, which once discarded the count | The kernel turns such a reply into an error of that request alone. |
| Never fail a later part | The mount cannot tell it from the next call, so sequential reads would have no timeout. |
| **Wrap libaio** | Built. The read completes inside `io_submit`, which then asks the mount, and `io_getevents` puts the error into the event. |

liburing reaps completions in inline functions, so its reads can still be short. They hold the right bytes, and the read of the rest fails.
