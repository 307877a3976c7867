# N34: the sentinel size showed in results

Found by an independent test of the clients.

**Symptom.** `lseek(SEEK_END)` returned it, an untraceable `sendfile` copied zeros past the end, and a preloaded write landed above 4 EiB.

**Cause.** The mount predicted which replies the kernel would take, and missed its own invalidations. Preloaded writes were not compared with the sentinel.

**Fix.** `KernelCache::lower_size` repeats its own `stat` until `statx(AT_STATX_DONT_SYNC)` on another thread shows the real size, and otherwise gives `EIO`. Seeks and short page reads wait for it. The second thread is needed because `fuse_change_attributes` stores the size and then waits for the locked pages. `OpenFile` refuses any change at a sentinel with `EFBIG`.

**Rejected.** Lowering with `chown` needs the inode's lock, which a write holds while its buffer is paged in.

**Cost.** Each `lseek(SEEK_END)` under the sentinel makes three more calls on the mount. The first open and the last close on a mount wake a thread, and each reads `/proc`.

**Tests.** `test_mount_cached_size.py`, `test_mount_random_calls.py`.

**A regression.** An independent check showed that an untraceable `lseek(SEEK_END)` now gave `EIO` after a lazy unmount, or while a create in the root directory waited for a manager: the own calls looked their names up in the root, by its path. They now use a hidden directory, whose lock nobody else takes, and a thread keeps that open while a file is in use. That makes the mount busy, so the `FLUSH` of the process that began the use closes it. `RELEASE` would come after `close` has returned, and an immediate unmount would fail. A first version reacted to any `FLUSH`, which every child process sends.

Trusting the reply instead was rejected: a concurrent `stat` can make the kernel discard it, and the call would return the sentinel.

**What remains.** The error stays if a file's opener has closed it, no file has been opened or written since, and the mount is then lazily unmounted. The mount then has no way to reach the inode.
