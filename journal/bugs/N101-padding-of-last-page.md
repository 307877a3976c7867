# N101: an untraceable `sendfile` returned zeros for appended records

Found by an independent test of the clients. Release 0.3.0 serves every such page read.

**Symptom.** A copy of a growing file ended with zeros in place of a record.

**Cause.** The mount served such a page read, because its request equals a page fault. The kernel pads the last page with zeros. An append or a `stat` then raised the cached size within that page.

**First attempt.** A short page read is repeated if the file has grown meanwhile. The mount records where the padding starts, and drops those pages before it lets anything raise the cached size. It does that by a notification, since closing its own descriptor would wait for the lock that an append holds.

An independent check still found zeros in 3% of the copies on a loaded machine, beside `stat` calls. Keeping slow size queries from exceeding the last size changed nothing. The likely cause is that `filemap_splice_read` holds a reference to the page while it reads the size, and the mount sees neither step.

**Fix.** Yama hides a thread's system call, but not its memory map. A page read of a process that does not map the file is no page fault, and gets `EINVAL`.

**Open.** The first attempt alone protects a caller that also maps the file, or whose memory map is hidden, as in another pid namespace. `fuse_splice_read` calls `filemap_splice_read` despite `FOPEN_DIRECT_IO`, so a copy and a page fault both reach `fuse_readahead` or `fuse_do_readfolio`, whose requests name no caller's operation. Refusing them would raise `SIGBUS` in every such mapping. Both set `page_zeroing`, and mark the page up to date after a short reply, so no reply avoids the padding. Kernels whose `fuse_splice_read` uses `copy_splice_read` for such files do not have the bug.

**Cost.** Each untraceable page read reads the memory map. It also refused valid reads; see [N152](N152-refused-page-reads.md). One notification follows the first extension after a read of the last page.

**Tests.** `test_copy_of_a_growing_file_to_another_mount_has_no_zeros`, and the untraceable case of `test_copy_to_another_mount_without_fanotify_returns_no_old_pages`.
The non-strict expected failure `test_untraceable_copy_of_a_mapped_growing_file_has_no_zeros` has the conditions of the open case. It has not shown the zeros: 13 runs on Linux 7.3 found none, nor did 4 million calls of `sendfile` into a pipe.

Release 0.5.0 replaces the guesses for untraceable callers by errors; see [the decision](../untraceable-callers.md).
