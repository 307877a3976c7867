# N971: `ldfs_open` with `O_TRUNC` times out if its name is replaced constantly (open)

**Found by.** An independent test of the fix of [N880](N880-truncate-of-a-renamed-file.md): in 3 of 3 runs, with a replacement every 10 ms, 20 ms to the manager, and a timeout of 3 s. The message blames the managers.

**Cause.** The name has changed before each verification, so `Client::open_and_truncate` starts again until its deadline.

**Why it stays.** The mount truncates a file that has lost its last name, since the kernel repeats a call only once. The same exception here would empty a file that another client still reads, which the C API promises not to do. It was not built.

**Test.** `TruncatingOpenTest.KnownFailureOpenTimesOutIfItsNameIsReplacedRepeatedly`.
