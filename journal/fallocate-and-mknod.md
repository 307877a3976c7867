# `fallocate` checks the free space, and `mknod` creates regular files

**Problem.** `posix_fallocate` of 4 TiB succeeded on a 3 GiB cluster, so a program that uses it to fail early failed in the middle of its checkpoint. mpiFileUtils' `dcp` creates each file with `mknod`, which gave `EPERM`.

| Option for `fallocate` | Result |
|---|---|
| Reserve the space | The store is a log: an overwrite needs new space too, so no reservation can promise later writes. |
| `EOPNOTSUPP` | glibc then writes a zero byte to each block, over other ranks' records. |
| Compare with the free space | Chosen. It uses the cached status of `statfs`, and asks again before it refuses. |

Garbage that awaits compaction and the space of a server that is down count as free, so that neither a removal of the previous checkpoint nor a failure causes a refusal. The bytes below the file's size count as stored, since a size query does not report holes. A range that exceeds the whole capacity always fails. Without a manager the check passes after 3 s, because an open file must keep working.

**FIFOs** would fit into the entry format, and were not built. The mount checks permissions in the requests that it gets, and not with the kernel's `default_permissions`. The kernel opens a FIFO or socket without a request, so every local user could open one of mode 0600.
