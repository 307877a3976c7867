# N138: a page fault beside `lseek(SEEK_END)` stalled, or raised `SIGBUS`

Found by an independent test of the mount's fixes. The fix of N117 had extended it to all callers.

**Symptom.** Mapping an unchanging file while another process sought its end stalled both for 5 s and more, and seeks in other files too. An untraceable mapper died.

**Cause.** The seek's own `stat` lowered the size and then waited for the locked page. The sentinel returned, so that page's read needed another `stat`, on the same thread.

**Fix.** Each lowering chooses the least busy of 16 threads. Once a page read has begun its lowering, the sentinel does not return, so one free thread suffices. A failed lowering no longer fails the read.

**What remains.** The kernel ignores replies during a truncate, so by the source, one that waits for the page can still cost that read 5 s. That was not reproduced.

**Cost.** 15 more idle threads for each mount.

**Test.** `test_page_fault_does_not_wait_for_a_seek`.
