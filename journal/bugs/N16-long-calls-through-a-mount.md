# N16, remainder: a long call through a mount replaced a younger write

**Found by.** An independent test of the fixes of the write path. 0.3.0 behaves the same.

**Symptom.** A `pwrite` of 400 MiB waited 7 s for two servers. It then replaced all 22 writes that had started 4 s after it and had been read back, and succeeded.

**Cause.** The kernel and the preload library split a long call, and the mount took each part for a new call.

**Fix.** All parts share the `CallStart` of the first. The preload library numbers the calls of a slot. For the kernel's requests, `/proc/TID/syscall` shows that
the call began before the request's offset.

**Under Yama,** which hides only the system call, `syscw` in `/proc/TID/task/TID/io` shows that the thread has finished no write since its previous request. A contiguous request then belongs to the same call.
That count leaves out `io_submit` and io_uring, so their users are excluded. An untraceable write of over 31 pages now costs one more read of `/proc` for each request, and gets no early reply. The tests imitate Yama with a mock.

**No fix is possible** for any other unidentified caller. Its requests are the same as those of consecutive calls, and such a call must replace a write that returned before it.
Nor does a request say how long it has waited in the kernel, for a lock or for a paused mount; that equals a pause just before the call.

**Cost.** A long write that a younger write or truncate has overtaken gets `EIO` or a short count, unless [their bytes are equal](N213-equal-bytes.md).
A request that ends at a stripe boundary now also reads `/proc`.

**Test.** `test_long_writes.py`. Its `unidentified` case is expected to fail.
