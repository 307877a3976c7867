# N44: the limits of the kernel's cached size

Found by an independent test of the clients, which reproduced the limits in the manual.

**Symptom.** Misplaced appends, false ends of file, old pages and split pieces.

**Cause.** The kernel answers from its cached size and pages, splits calls at 256 pages, and passes on no append flag.

**Fix.** Identified readers get the sentinel too, so asynchronous reads and copies reach the mount. An ambiguous write of io_uring never fills a hole. Page reads of `fadvise` and `readahead` are refused. An identified positional write completes its last piece from the caller's memory. An identified read gets its last piece whole, and the mount keeps the rest for that call's next request. A program that the mount cannot examine may only repeat a failed write, because gfortran would otherwise write its buffer over other records; for all programs, that rule would end every log at its first error.

**Failed attempts.** The first request of an identified read buffered the whole call, up to 512 MiB for the mount. That passed the test, but an independent check showed worse faults, so it was undone. On a healthy cluster with 45 Mbit/s for the node, up to 8 of 16 reads of 32 MiB timed out. A handled `SIGINT` failed each read that lasted over 1 s, other processes' reads waited 299 ms instead of 20 ms, and a killed reader kept its buffer.

A second version filled that buffer one stripe at a time, and stopped at a cancelling signal. It passed the test, a read of 100 MiB at 100 Mbit/s with a timeout of 3 s, and the `SIGINT` case (one run each). But the same test with calls of 600 MiB still got short counts, and one call of 400 MiB raised the mount's resident memory from 36 to 440 MiB. A killed reader of a shared description still kept its buffer. A timer could free that, but no budget removes the cause: the mount would need as much memory as all running reads together, when a restore has just filled the node. So that version was not kept either.

**Open.** The first six have a test that is expected to fail. The functions are those of Linux 6.12, in `fs/fuse/file.c`, `fs/read_write.c` and `mm/filemap.c`.

| Case | Why the mount can neither fix nor refuse it |
|---|---|
| A second mapping misses a remote extension | `fuse_file_mmap` sends no request, and `filemap_fault` compares with the cached size, which must be real once pages exist: under the sentinel, `filemap_splice_read` would copy the padding of the last page as data. The same holds for reads while the node appends. |
| `sendfile` returns a mapping's pages without root | `filemap_splice_read` finds them without a request. |
| The offset after an append | `generic_write_checks` takes it from the cached size, with no request before it, and the reply has only a count. Only a repeated call would find a corrected size, but `fuse_dev_do_write` rejects `ERESTARTSYS`, and `EINTR` would lose the records of programs that do not repeat. |
| A short count hides an error | `fuse_direct_io` returns the bytes of the earlier requests, as POSIX allows, and reports only the error of the first. See the failed attempts. |
| An untraceable `RWF_NOAPPEND` at the cached size | Its request equals that of `O_APPEND`, so refusing it would fail ordinary appends. |
| An unidentified or asynchronous read of over 256 pages splits a piece | `fuse_read_args_fill` passes only the handle, the flags and the request's own range. So its second request equals a new call, which must not get bytes that were read before it started. |
| A mapping keeps old data (K6) | A mapped page is read without any call. Refusing mappings would forbid executables. |
| [A writer's `FIONREAD`](N175-fionread.md), `AT_STATX_DONT_SYNC` and users in the kernel see the sentinel (K9); `losetup` does not on Linux 7.3 | They read `i_size` without a request. Without the sentinel, appends would overwrite data. |
| Split writes, appends into holes and false ends for untraceable callers | The requests equal legitimate ones, and a sentinel could make their seeks and page faults fail. |

**Cost.** Users in the kernel see the sentinel for readers too ([N216](N216-kernel-readers.md)). Each write through the kernel and each read-only open reads `/proc` on another thread; the speed was not measured. Untraceable io_uring gets `EINTR` more often; see [K41](K41-eintr-for-io-uring.md).

**Tests.** `test_mount_kernel_limits.py`, `test_unidentified_writes.py`, `test_mount_failed_writes.py`.

Release 0.5.0 replaces the guesses for untraceable callers by errors; see [the decision](../untraceable-callers.md).
