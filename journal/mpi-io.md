# MPI-IO inside ldfs

## Problem

Release 0.1.0 made ROMIO and Open MPI safe through environment settings. That failed in both directions. A program's own
hint `romio_cb_write=enable` brought back read-modify-write, Open MPI's shared pointer corrupted files, and a failed HDF5
read reported success. With the settings in force, each small range was one request, and WRF-IO ran 170 times slower.

## Decision

The preload library defines the `MPI_File_*` symbols with six integer arguments and no MPI dependency. Its first call
loads the build of `src/mpiio` for the process's ABI.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Datatypes | A tree of repetitions, walked on demand | A flat list takes 16 bytes per range: 192 MiB for 12 MiB of single bytes. |
| Merging at an aggregator | Copy into an image of the domain, with one bit per byte | Sorting the ranges is not linear, and overlaps need more code. |
| Who exchanges | Each rank decides from its mean range length | A common decision needs one more reduction before any I/O starts. |
| Shared pointer | Reductions for collective calls; an `O_APPEND` log of increments for the others | An RMA window must be created at every open, can fail under Open MPI, and under MPICH needs progress on rank 0. |
| One request per open | A signed file name that carries the manager's reply | An ioctl needs a descriptor on the mount, and opening one asks a manager. |
| Nonblocking calls | Independent, and complete on return | An exchange would wait for other ranks, and a thread needs `MPI_THREAD_MULTIPLE`. |
| Unknown ABI | Exit with a message, for paths on a mount only | Without the ABI, neither error classes nor the null handle are known. |

The rejected options were not built. The threshold of 32 KiB and the domain size of 4 MiB are estimates: the first keeps
47 KB records out of the exchange, and the second is the largest stripe.

## Measurements

Seconds as the programs report them, median and range of three alternating runs. 8 ranks, MPICH 4.0.2, 4 mounts and 4
servers on tmpfs, on 32 cores with a load average near 80, so only large differences count. ROMIO had its unsafe
buffering and one aggregator per mount.

| Program | ldfs | ROMIO |
|---|--:|--:|
| WRF-IO, 176 MiB, write | 0.42 (0.32-0.46) | 0.47 (0.43-0.49) |
| The same, read | 0.30 (0.21-0.36) | 0.29 (0.26-0.35) |
| FLASH-IO, 574 MiB | 1.06 (0.90-1.28) | 1.79 (1.45-1.87) |
| E3SM-IO F, 47 MiB | 0.58 (0.56-0.61) | 0.79 (0.71-0.95) |
| E3SM-IO I, 337 MiB | 0.81 (0.77-0.81) | 1.14 (1.14-1.25) |

Before one request could carry a stripe's ranges, the I case took 2.1 s against ROMIO's 0.7 s (one run). In a profile of
it, this library has 2% of all samples; most of the ranks' time is the MPI library's polling.

## What went wrong

- Rank 0 at first created the file as soon as it entered `MPI_File_open`. ROMIO's test `creat_excl` deletes the file on
  every rank and then creates it, with no barrier, and one run lost the new file. The open now starts with a barrier.
- MPICH 4.0.2 releases a reference to the default file error handler at each close, without taking one at open. The
  handles that report failed opens made it abort.
- `sched_yield` in the waiting loop was blamed for a property test that took 15 s for four seeds. The time was the same
  without it; the cause was one request per range. Ranks now spin during an exchange, and sleep while others do I/O.
- Views with decreasing displacements first worked through the independent path. They are now refused, as the standard
  and MPICH's `tst_fileview` require.
- E3SM-IO's I case differed from its output on tmpfs. The reference was wrong: ROMIO had written uninitialized memory
  into the gaps, which ldfs leaves as zeros.

## Fortran and netCDF

A buffer of one byte made gfortran report write errors, and arrays 1,000 times slower. Now the buffer stays, and a failed
`write` from libgfortran ends the program. `dladdr` and symbol tables miss a static or stripped libgfortran, so the library
searches the calling object's constants for the name of one of its environment variables, only after a failure. Arrays,
sections and big-endian records took 0.91, 1.13 and 1.03 times their time without `ldfs run` (one run, same machine).

`ncks` copied 64 MB in 31 s with netCDF's buffer of 8 KiB, 0.90-1.04 s with 1 MiB, and 0.74-0.80 s with 4 MiB. The choice
is 1 MiB, because each access to a single value reads a whole buffer. Release 0.3.0 [replaced that buffer](netcdf-buffer.md), and
[guards reads and flang too](hidden-errors.md).

## Collective calls of one record

With 32 ranks on 4 mounts and 32 cores, collective IOR with ior-hard's layout wrote 2 GiB in 3.69 s (3.63-4.38) and read it in 3.40 s
(3.36-4.04). That is 0.41 and 0.59 of the time with ROMIO's buffering, but 3.2 and 4.0 times the C API's, against a target of 1.5.
I suspected that the waiting ranks take the cores. That explains a fifth at most; one run each:

| Wait | Write, s | Read, s |
|---|--:|--:|
| Spin 200 µs, then 16 polls for each sleep of 1/64 of the time waited (kept) | 3.69 | 3.40 |
| 10 µs, 2 polls, 1/8 | 2.98 | 3.06 |
| 10 µs, 16 polls, 1/4 | 3.22 | 2.98 |

The C API was faster by as much in those two runs, so neither is a proven gain. The next guess is the lockstep: each call covers 1.5 MB,
so two or three groups serve all ranks, and the call ends with the slowest. Not tried: exchanging such records into whole stripes, and
smaller stripes.

## Differences from the MPI libraries

| Fault | Cause | Chosen | Rejected, and why |
|---|---|---|---|
| Lost records of `MPI_File_write_shared` | Each node kept the pointer's log beside its own symbolic link. | The directory of the kernel's path for the descriptor. A rank that opened a grant takes rank 0's path below the mount point. | `realpath` at the first shared call costs lookups, and fails after a rename. |
| Corrupt `H5Dread` past the end of the file | HDF5 zeroes `buffer + count` onwards, whatever the memory type. ROMIO hides that by reporting the whole length. | Zero-fill and report the whole length, if HDF5 is on the stack. The marker is a file name in its error messages, so a stripped static HDF5 counts. | Doing so for all callers gives other programs a wrong count. |
| A darray differed from Open MPI's | In Fortran order it gives every process all of an undistributed dimension. | The same rule, and every decoded type's size and true bounds are compared with the library's. That also turns Open MPI's stride of -1 byte into an error. | |
| Two communicators for each file | The handle takes one, and our messages another. | Files of congruent communicators share a duplicate, with their own tags. The scan and the all-to-all became point-to-point, since threads may use two such files at once. | An attribute on the caller's communicator misses HDF5, which duplicates it for each file. |
| A linked profiler saw nothing | The preload library came first and called the MPI library directly. | Call the next definition if it imports the PMPI name, or has Darshan's `__real_` pointer, which is then set to our function. Any other profiler gets the calls on other file systems only. | Interposing `dlsym` affects every process. Calling an unknown profiler for a file on a mount would run ROMIO there. |
| A silent hang with only some ranks under `ldfs run` | The other ranks never enter our barrier. | A warning from a timer thread. A slow rank cannot be told from a missing one. | With `MPI_Ibarrier`, Open MPI matched the messages of its own open, and aborted with "message truncated". |

The first HDF5 detection skipped only the innermost frames of this library. `std::call_once` put libc between them, so the
library found the marker in itself; the property test caught the wrong counts.

## Nonblocking calls that overlap

They used to finish before they returned, so 32 `MPI_File_iwrite_at` took 32 round trips.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who does the I/O | Three threads that call no MPI function. Each takes a slot's worth of queued transfers as one list. | One thread makes a later call wait for the whole previous list. A thread for each request takes 32 slots. Starting transfers in the mount from the caller costs an ioctl and a copy before the call returns. |
| A burst of calls | A woken thread waits until the calls stop, for at most 8 sleeps of 20 µs. A thread in `MPI_Wait` or `MPI_Waitall` runs its own queued transfers. | Taking the queue at once gives lists of one or two records to all threads, and the rest then needs a second round trip. |
| Who completes the request | The preload library wraps the wait and test calls. Without a request of ldfs, that is one load and an indirect call. | `MPIX_Grequest_start` and `opal_progress_register` are private to each library, spin in `MPI_Wait`, and pass errors to the handler of `MPI_COMM_WORLD`, which aborts by default. |
| Overlapping calls of one rank | The later call waits for the earlier transfer. | The standard leaves them undefined, but programs could rely on the order in 0.2.0. |

A list fails as a whole, so a failed request can have written its bytes. A short list of reads is repeated one read at a time,
since its total does not say which reads were short.

## Collective writes across rounds

A round ended with its slowest aggregator's write, and nothing was in flight during the next exchange. An aggregator now has two
domain buffers, and writes one on a thread while it fills the other. After a failure all ranks wait for those writes before any
returns, or the failed call could replace a later write. Reads still wait in each round; the servers read ahead.

## Measurements of these changes

An idle machine, one mount, 4 servers on tmpfs, MPICH; three alternating runs. The host took the cores away in the third new one. The
client's batches and flow control changed in the same release, and are included.

| Measure | Release 0.2.0 | Now |
|---|--:|--:|
| 32 `MPI_File_iwrite_at` against one strided call, 1 rank | 8.35-8.64 | 1.04-1.07 |
| The same, 8 ranks | 6.67-7.90 | 0.91-0.99 |
| 32 `MPI_File_iread_at`, 1 and 8 ranks | 8.18-12.73 | 0.99-1.06 |
| `mpi_patterns tiles`, 16 ranks, 1 GiB: write; read, s | 0.61-0.63; 0.41-0.42 | 0.47-0.50; 0.38-0.42 |
| `scattered` | 0.79-0.85; 0.58-0.64 | 0.60-0.89; 0.56-0.84 |
| `blocks`, which has no exchange | 0.45-0.50; 0.29-0.34 | 0.55-0.58; 0.32-0.38 |

The slower `blocks` is [explained below](#the-cost-of-grants). Its calls are one plain transfer of three or four pieces, which now wait for grants. On a busy
machine both releases took 0.36 s for half the size, and 0.33 s without grants for such calls (medians of 11).

The point-to-point all-to-all first had radix 2. BTIO's read on a busy machine was then slower in five of seven pairs of runs, so it now has radix 16.

With radix 16, on a machine with a load average near 30: Open MPI, 8 or 9 ranks on one mount, small sizes, five alternating runs, in seconds.

| Program | Release 0.2.0 | Now |
|---|--:|--:|
| WRF-IO, write | 1.53 (1.12-1.64) | 1.23 (0.98-1.35) |
| FLASH-IO | 0.26 (0.24-0.28) | 0.24 (0.21-0.30) |
| BTIO, write | 0.52 (0.33-0.55) | 0.32 (0.29-0.46) |
| BTIO, read | 0.38 (0.29-0.48) | 0.35 (0.30-0.45) |

## The cost of grants

`mpi_patterns`, 16 ranks, 1 GiB, one mount, 4 servers on tmpfs, an otherwise idle machine; seconds, median and range. `blocks` has nine runs and `scattered` three.
Only the rows of one series alternated.

| Series | Variant | `blocks`, write | `blocks`, read | `scattered`, write | `scattered`, read |
|---|---|--:|--:|--:|--:|
| 1 | Release 0.2.0 | 0.53 (0.50-0.62) | 0.36 (0.33-0.44) | 0.86 (0.85-1.08) | 0.60 (0.59-0.65) |
| 1 | c1e1820 | 0.60 (0.58-0.64) | 0.39 (0.36-0.49) | 0.80 (0.75-0.82) | 0.77 (0.76-0.83) |
| 1 | Its pieces are not bulk pieces | 0.53 (0.49-0.58) | 0.39 (0.34-0.48) | | |
| 2 | 20c9fda | 0.57 (0.54-0.60) | 0.39 (0.35-0.46) | 0.71 (0.65-0.73) | 0.70 (0.67-0.72) |
| 2 | Bulk pieces that need no grant | 0.51 (0.50-0.61) | 0.38 (0.34-0.47) | 0.63 (0.62-0.76) | 0.63 (0.59-0.72) |
| 2 | Grants, but the servers delay no record or reply | 0.60 (0.55-0.64) | 0.41 (0.34-0.45) | | |

So the loss is real, about 10% for the writes of `blocks` and probably for the reads of `scattered`, and the wait for grants causes it. I had
suspected the delayed replies. A collective call starts on empty queues, so that wait is on its critical path. It is not fixed: a larger fixed allowance
without a grant would be multiplied by thousands of clients. Not tried: an allowance in the `Grant`, which the server derives from its number of recent clients.

The public benchmarks at 20c9fda, on a machine with a load average near 20: Open MPI, 8 or 9 ranks on one mount, nine alternating runs, in seconds.

| Program | Release 0.2.0 | 20c9fda |
|---|--:|--:|
| WRF-IO, 262 MiB, write | 0.31 (0.29-0.33) | 0.30 (0.28-0.35) |
| The same, read | 0.29 (0.24-0.31) | 0.30 (0.27-0.32) |
| FLASH-IO, 73 MiB | 0.24 (0.19-0.28) | 0.26 (0.22-0.32) |
| BTIO, 400 MiB, write | 0.44 (0.39-0.45) | 0.45 (0.40-0.47) |
| The same, read | 0.38 (0.37-0.42) | 0.40 (0.38-0.44) |

Each median is within the old range, but four of five are 2 to 8% higher. In an earlier series of seven, the reads were 14 and 23% higher.
