# N31: `dup2` sent a preloaded write to another file

Found by an independent test of the clients.

**Symptom.** A long `pwrite` overwrote the file that replaced its descriptor, and log rotation lost records.

**Cause.** One call was several system calls, each of which resolved the descriptor number again.

**Fix.** A call that needs several system calls runs them on a private duplicate of the descriptor, if its process has several threads. An `ioctl` tells the mount to ignore that duplicate's close, which would release the process's `fcntl` lock, and a child of `fork` closes it. A short `write` goes through the kernel instead while the cached size is the sentinel and the process has no `RLIMIT_FSIZE`. Every `ioctl` names the inode that the call started on, so a single one falls back to the kernel after a `dup2`.

**First attempt.** It had no duplicate, and sent every short `write` through the kernel. A long call then failed with `EBADF`, and a `dup2` just before an `lseek` moved the other file's offset. Independent checks also found two regressions: `SIGXFSZ` under `RLIMIT_FSIZE`, and extending writes that waited for each other without the sentinel (N97).

**Second attempt.** It duplicated always. An independent check showed that `execve` closes the duplicate without the announcement, and so released the lock. A process that has an `fcntl` lock on the file now gets no duplicate.

**Open.** For such a process, and one without a free descriptor, the first attempt's limits remain; `test_write_of_a_lock_holder_finishes_during_dup2` is expected to fail. Release 0.3.0 wrote to the other file in those cases. The duplicate also caused [N171](N171-lost-duplicate.md) and [N172](N172-fork-deadlock.md).

**Rejected.** The kernel for long writes too: it splits pieces. Making `dup2` wait for running calls: a signal handler's would deadlock, and `freopen` bypasses the wrapper.

**Cost.** A call with a duplicate takes three more requests to the mount (not measured). If `dup2` puts a file with an `fcntl` lock on the descriptor just before the duplication, the duplicate stays open. The library repeats a write that the mount refuses as a possible append. The preload protocol has version 4.

**Tests.** `test_preload_descriptors.py`, `test_preload_library_repeats_a_refused_write`.
