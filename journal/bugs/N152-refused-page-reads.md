# N152: `MPI_Send` of a mapped file aborted on a mount that cannot trace

Found by an independent test of the clients. The fix of [N101](N101-padding-of-last-page.md) caused it.

**Symptom.** `process_vm_readv` of an untouched mapping gave `EFAULT`, on which MPICH aborts. An overlayfs copy-up gave `EINVAL`.

**Cause.** The mount refused a page read unless the requesting process mapped the file. A remote page fault comes from the reader, and a copy-up splices without a fallback.

**Fix.** A page fault uses the handle of the mapping, so the mount also searches the memory map of the process that opened that handle. It serves a handle with `O_NOATIME`, which overlayfs sets, if the caller has an overlayfs whose options name the mount point. overlayfs requires that its lower files do not change.

A copy needs a descriptor, whereas a copy-up and a remote fault do not. So the mount also serves a caller that has no descriptor of the file. Yama does not hide the descriptors.

**Not chosen.** A search of all processes, or of the opener's children, would let their mappings bring back the zeros of N101 for a plain copy. The sequence of requests shows nothing either: `filemap_fault` and `filemap_get_pages` both send one for the readahead and, after its failure, one for the page.

**Open.** If the caller has the file open too, or its descriptors are hidden (a mount by root without `CAP_SYS_PTRACE`), two cases still fail. One is a remote fault in an untouched mapping whose process inherited the descriptor. The other is a copy-up if `lowerdir` is relative or a bind mount, or if the mounter may not set `O_NOATIME`. The request, and all that `/proc` shows of the caller, then equal those of `sendfile`, so serving them would give wrong bytes to that call.

Java's `FileChannel.transferTo` also fails without `ldfs run`, as it does for traceable callers in release 0.3.0. It is a real `sendfile`, and falls back to a shared mapping. `FUSE_DIRECT_IO_ALLOW_MMAP` would admit writable ones too.

The refusal stays, since the bug that it replaced was worse: on every mount that cannot trace, plain `shutil.copyfile` copied zeros or old pages without an error.

**Cost.** Each `open` reads the caller's process id, and a refused copy reads two memory maps and lists its descriptors. The open case of N101 now includes a descriptor whose opener maps the file, and one with `O_NOATIME` beside such an overlayfs.

**Tests.** `test_mount_untraceable_pages.py`.

Release 0.5.0 replaces the guesses for untraceable callers by errors; see [the decision](../untraceable-callers.md).
