# N34: the sentinel size showed in results

Found by an independent test of the clients.

**Symptom.** `lseek(SEEK_END)` returned it, an untraceable `sendfile` copied zeros past the end, and a preloaded write landed above 4 EiB.

**Cause.** The mount predicted which replies the kernel would take, and missed its own invalidations. Preloaded writes were not compared with the sentinel.

**Fix.** `KernelCache::lower_size` repeats its own `stat` until `statx(AT_STATX_DONT_SYNC)` on another thread shows the real size, and otherwise gives `EIO`. Seeks and short unidentified page reads wait for it. The second thread is needed because `fuse_change_attributes` stores the size and then waits for the locked pages. `OpenFile` refuses any change at a sentinel with `EFBIG`.

**Rejected.** Lowering with `chown` needs the inode's lock, which a write holds while its buffer is paged in.

**Cost.** Each `lseek(SEEK_END)` under the sentinel makes three more calls on the mount. After a lazy unmount, an untraceable one fails each time instead of once.

**Tests.** `test_mount_cached_size.py`, `test_mount_random_calls.py`.

**Open.** An independent check of this fix showed that the first untraceable `lseek(SEEK_END)` now also gives `EIO` after a lazy unmount, or while a create in the root directory waits for a manager. Trusting the reply there could return the sentinel, so the error stays. `test_untraceable_seek_works_after_a_lazy_unmount` is expected to fail. A descriptor that the mount keeps for each such file would avoid the path, but make the mount busy.
