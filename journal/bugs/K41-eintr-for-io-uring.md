# K41: a plain write through io_uring failed with `EINTR`

Recorded as a limit of release 0.3.0. A review objected that the fix of N44 had made it more frequent, and had loosened a test for that.

**Symptom.** A rank wrote its record at the cached size, below another node's records, and got `EINTR`.

**Cause.** Its request equals that of an `RWF_APPEND`, which must not land in that hole. `/proc/TID/syscall` does not show the flag.

**Fix.** The mount reads the caller's submission queue. The write is positional if an entry has exactly these bytes at this offset of the file, and no entry appends to it. That also places an `RWF_NOAPPEND` correctly. An entry can be reused after its submission, so the queue never proves an append, and anything else stays ambiguous. A wrong result needs a reused append's entry, and a later write of the same bytes to the same offset.

**Open.** An untraceable caller, or one whose entry has been reused, still gets `EINTR`. The two requests are equal, and the error is the only answer that is right for both: `fuse_write_flags` passes on `IOCB_DSYNC` and `IOCB_SYNC`, but not `IOCB_APPEND`. `test_untraceable_overwrite_at_the_cached_size_succeeds_at_once` is expected to fail.

**Cost.** An ambiguous write of io_uring reads the process's memory map and queues.

**Tests.** `test_rank_writes_at_the_cached_size_below_remote_records`, `test_overwrite_at_the_cached_size_succeeds_when_repeated`, `test_io_uring_append_follows_a_remote_hole`.
