# N622: an open stalled for 5 s after a mapping of a growing file

**Found by.** The [replacement of a timed test](../tests-without-durations.md). That test had timed only the page fault, whereas the mount's log shows each timeout. It showed in 5 of 5 runs.

**Cause.** The mount's own `stat` can outlast the file's last close. Its `GETATTR` request then asks the servers. If the file was opened meanwhile, the request called `refresh_size`, which waits for the own queries of the inode, including this one. The open waited for it too.

**Fix.** The requests of the mount's own threads skip that refresh, as they already did for an open file.

**Test.** `test_page_fault_does_not_wait_for_the_sentinel_of_a_growing_file`.
