# N791: under Yama, a `splice` got `EIO` after a write that had returned

**Found by.** An independent test of the mount's fixes, before their release. The narrowing of [N16](N16-long-calls-through-a-mount.md) caused it.

**Cause.** The mount took an unchanged `syscw` for the same call, but the kernel does not count `splice`. Sequential splices, and a `write` after them, kept the first one's start time.

**Fix.** During the first request, the mount searches the caller's descriptors for a readable pipe. Without one, the call is no `splice`, and the count is reliable.
With one, a request continues the call only if the previous request had 256 pages and was answered less than 1 s ago.

**Rejected.** The interval alone would not protect any caller from a paused mount. The pipe alone would protect no rank whose standard input is a pipe.

**What remains,** by reading, for a caller with a readable pipe. An unbroken series of splices of 1 MiB each counts as one call, and gets `EIO` at a younger write's bytes. A long write whose requests are shorter, or 1 s apart, counts as several calls, as in 0.5.0.

**Cost.** One search of `/proc/TID/fd` for each write of over 31 pages under Yama. It was not measured.

**Tests.** `test_splice_under_yama_is_a_call_of_its_own`, and for the remainder `test_consecutive_splices_under_yama_are_separate_calls`. That expected failure is not strict, because a stall of 1 s ends the series.
