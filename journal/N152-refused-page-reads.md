# N152: `MPI_Send` of a mapped file aborted on a mount that cannot trace

Found by an independent test of the clients. The fix of [N101](N101-padding-of-last-page.md) caused it.

**Symptom.** `process_vm_readv` of an untouched mapping gave `EFAULT`, on which MPICH aborts. An overlayfs copy-up gave `EINVAL`.

**Cause.** The mount refused a page read unless the requesting process mapped the file. A remote page fault comes from the reader, and a copy-up splices without a fallback.

**Fix.** A page fault uses the handle of the mapping, so the mount also searches the memory map of the process that opened that handle. It serves a handle with `O_NOATIME`, which overlayfs sets, if the caller has an overlayfs whose options name the mount point. overlayfs requires that its lower files do not change.

**Not chosen.** A search of all processes would make each refused copy slow, and any mapping on the node would bring back the zeros of N101.

**Open.** A remote fault still fails if the mapper inherited the descriptor, and has not touched the mapping. A copy-up still fails if `lowerdir` is relative or a bind mount, or if the mounter may not set `O_NOATIME`. Both requests equal those of `sendfile`. Java's `FileChannel.transferTo` also fails without `ldfs run`, as it does for traceable callers in release 0.3.0, because it falls back to a shared mapping.

The refusal stays, since the bug that it replaced was worse: on every mount that cannot trace, plain `shutil.copyfile` copied zeros or old pages without an error.

**Cost.** Each `open` reads the caller's process id, and a refused copy reads two memory maps. The open case of N101 now includes a descriptor whose opener maps the file, and one with `O_NOATIME` beside such an overlayfs.

**Tests.** `test_mount_untraceable_pages.py`.
