# N500: a write changed bytes past its short count

**Found by.** An independent test of what the code assumes about the kernel and libraries.

**Symptom.** Under `ulimit -f`, a write returned 3 MiB and changed 7 MiB. An `RWF_APPEND` below the limit raised `SIGXFSZ`.

**Cause.** `prlimit` needs `CAP_SYS_RESOURCE` or equal ids, and its failure counted as no limit. So the mount wrote ahead past the end of the shortened call.

**Fix.** The mount then reads `/proc/TID/limits`. If that fails too, the limit is unknown, and it writes nothing ahead. An append had the same mistake for every caller: the mount completed the record from the caller's memory without regard to the limit. Both use `find_call_length`.

An opener with an unknown limit still gets the sentinel. That can raise `SIGXFSZ` in an append, but changes no byte, whereas without it all writers that `/proc` hides would get `EINTR` at the cached size.

**Tests.** `test_write_changes_no_byte_past_the_size_limit`, `ProcFilesTest.FileSizeLimitHasNoDefault`.
