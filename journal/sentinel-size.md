# Recognizing an append by the cached size

## Problem

The kernel turns `RWF_APPEND` into a write at its cached size, and passes no flag. `/proc` shows the flag, but not for io_uring or a caller that the
mount may not trace. Such a write replaced other nodes' records, or landed 1 TiB beyond the end once the size had been raised for parallel writes.

## Options

| Option | Result |
|---|---|
| Treat a write at the cached size as an append | A guess: a checkpoint's rank writes there all the time. |
| Refuse such a write if its range has data | Not built. Ranks that all write one header to a new file would fail. |
| Read the flag from the ring's memory | Not built. The entry may have been reused, and it needs tracing. |
| A random cached size above 4 EiB, raised again after each reply | Built first. With an `fstat` before every tenth append, 64 of 2,000 records were lost in the gaps. |
| **The same, and the kernel discards the replies to `stat` and lookups** | Chosen: 0 of 2,000. An invalidation before the reply does that, and `stat` still gets the reply's size. |

[mount.md](mount.md) rejected this because `lseek(SEEK_END)` returns the cached size. Two findings made it safe:

- A thread of the mount reaches any open inode without root or `/proc`, through a name in the root directory that is too long for a file. Two `stat` calls
  on it lower the size for a waiting `lseek`. That also made `lseek` exact for untraceable callers after a remote truncate.
- `chown(path, -1, -1)` takes the inode's lock, and the kernel takes the size in its reply unconditionally. So the next raise waits for the `lseek`.

Such a thread can wait for a lock whose holder waits for the mount. After `kill -9` it would keep `/dev/fuse` open for ever, so it has its own descriptor table.

## What it costs, and what remains

- An untraceable append between an `lseek(SEEK_END)` on its node and the next raise arrives at a real size. Nothing tells the mount that the `lseek` has ended.
- The kernel leaves the sentinel as the file offset of an append, and the mount cannot change that. So a file with an `O_APPEND` descriptor on the node keeps its real size.
  A descriptor that gets the flag later has a useless offset after its first appends. We preferred that to overwritten records.

An idle 32-core machine, 2 servers on tmpfs, four alternating runs; medians and ranges. The second column has the release's other changes too.

| | Release 0.2.0 | After |
|---|--:|--:|
| 128 ranks extend a file to 3 GiB on one plain mount, MiB/s | 1,549 (1,536-1,591) | 1,562 (1,512-1,661) |
| The same against `ldfs run` | 0.80 (0.77-0.88) | 0.82 (0.78-0.84) |
| One rank, MiB/s | 87 (81-95) | 89 (83-94) |
| `lseek(SEEK_END)` of a file that is open for writing, ms | 0.86 (0.78-0.89) | 1.01 (1.00-1.03) |
| `fstat`, ms | 1.95 (1.79-2.01) | 1.93 (1.90-1.95) |

We had expected faster extending writes, since none reads `/proc` any more. The earlier margin had already removed that cost.

## Writes at a real cached size

In those windows an unidentified append still overwrote other nodes' data. The first options were compared by reading the kernel's source.

| Option | Result |
|---|---|
| Queue the `chown` before the reply to `lseek` | Not built. The seeking thread's next call steals the lock from a sleeping writer. Only a reader gets it handed over, and no call on an empty file takes it shared. |
| Make the kernel repeat the write after a raise | Impossible. FUSE refuses `ERESTARTSYS`, and io_uring does not reissue a worker's `EAGAIN`. |
| Keep the sentinel for a mapped file, and fail page reads past the end | Not built. `sendfile` would return the zeros that pad the last page. |
| Write only if the offset is still the end, and otherwise refuse | Not built alone. Rank 0 seeks, other nodes extend the file, and its write at offset 0 fails. Under `RLIMIT_FSIZE` each node's next rank would. |
| Write if the range has no data | Not built alone. A record that crosses a stripe could tear, and an append would land in a hole of any age. |
| **The first if possible, else the second below the end, unless the node appends to the file or maps it** | Chosen. |

- The refusal is `EINTR`, which Python, gfortran, HDF5 and libstdc++ repeat by themselves. The mount first corrects the cached size, so the repetition is unambiguous.
- A lower bound of the cached size would make every extending write ambiguous, and an interval every overwrite after an `fstat`. So the mount keeps a set.
- The write at the end is an append whose primary may not move it. Its overhang is also written as a plain piece, because the move skips it after a concurrent `fallocate`.
- A raise after the first request of a split append made its second request look positional. That overwrote data even for an identified caller after an `lseek`.
  Now only the `chown`, which waits for the call's lock, raises the size after a possible append.
- The reply to `CREATE` sets the size without the lock, and could undo a raise. For an inode that the kernel knows it is now `ESTALE`, which leads to a lookup.

What remains is no overwrite: after an `lseek` or under `RLIMIT_FSIZE`, an append cannot be told from a rank's write into a hole, and lands there.
Each ambiguous write costs a size query.
