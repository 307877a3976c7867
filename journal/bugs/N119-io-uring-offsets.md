# N119: io_uring repeated the end of a file, and ignored the file offset

Found by an independent test of the clients. Release 0.3.0 has it too.

**Symptom.** On one build of Linux 7.3, a read of 8,192 bytes of a file of 5,000 returned 8,192. Three writes at the file offset all landed at 0.

**Cause.** `fuse_direct_IO` advances a copy of the call's offset. Linux 6.12 uses that function for asynchronous calls with `O_DIRECT`, and 7.3 for all. `__io_read` continues a short read that it has issued inline, here at the same offset, and `kiocb_done` stores that offset as the file offset.

**Fix.** `RingGuard` remembers short reads. It fails their continuation with `EINTR`, on which io_uring returns the count so far. A call that only resembles one can be repeated, and gets the error only if its process may have a ring and it is not known to be another call. For the file offset, the mount looks at the submission queue for each request that may come from a ring. It refuses such a call with `EOPNOTSUPP`, with `O_DIRECT` or after Linux 6.12. Both refusals need a kernel with the fault; see [N188](N188-io-uring-guard-on-a-correct-kernel.md).

| Rejected | Why |
|---|---|
| `FUSE_ASYNC_DIO` | Writes would release the inode's lock early, on which the sentinel relies, and `io_submit` could not be identified. |
| Answer the continuation with 0 | A call that resembles one would get a false end of file. |
| Answer `POLL` with "not ready", so that a worker runs each read | By the source, each call would first poll 256 times, also each write. |

A first version looked at the queue only for a description's first call or a repeated offset, expected `io_uring_enter` as the system call, and judged a request's completeness by its bytes. An independent check broke each of the three.

**Open.** The mount cannot read an untraceable caller's queue, and its request at the file offset equals one at that explicit offset: `io_kiocb_update_pos` (`io_uring/rw.c`) replaces -1 by `f_pos` before the file system gets the call. Refusing each request at the file offset would fail every first call at offset 0, and refusing only a second one would fail each overwrite, after the first had already left a wrong offset. No reply or notification sets a file offset. The continuation of its read with many vectors equals a repeated `pread`, and so does one of over 1 MiB if even its memory map is hidden.

**Cost.** Each read through the kernel reads `/proc`, and each request of a ring reads the process's memory map and queues. The speed was not measured.

**Tests.** `test_mount_io_uring.py`.

Release 0.5.0 replaces the guesses for untraceable callers by errors; see [the decision](../untraceable-callers.md).
