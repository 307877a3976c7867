# N138: a page fault beside `lseek(SEEK_END)` stalled, or raised `SIGBUS`

Found by an independent test of the mount's fixes. The fix of N117 had extended it to all callers.

**Symptom.** Mapping an unchanging file while another process sought its end stalled both for 5 s and more, and seeks in other files too. An untraceable mapper died.

**Cause.** The seek's own `stat` lowered the size and then waited for the locked page. The sentinel returned, so that page's read needed another `stat`, on the same thread.

**Fix.** Each attempt at a lowering chooses the least busy of 16 threads. A failed lowering no longer fails the read.

**First attempt.** It kept one thread for all attempts. An independent check showed that a change of the sentinel ([N175](N175-fionread.md)) could still arrive after the first, and stall the read for 5 s.

**What remains.** The kernel ignores replies during a truncate, so by the source, one that waits for the page can still cost that read 5 s. That was not reproduced.

**Cost.** 15 more idle threads for each mount.

**Tests.** `test_page_fault_does_not_wait_for_a_seek`, and `test_page_fault_does_not_wait_for_the_sentinel_of_a_growing_file`, a race that failed in two of four runs of the first attempt.
