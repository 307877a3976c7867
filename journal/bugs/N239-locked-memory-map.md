# N239: threads that map one file can stall for 5 s (open)

Found by an independent test of the clients. The fix of [N101](N101-padding-of-last-page.md) caused it.

**Symptom.** On a mount that cannot trace, 6 of 20,773 mappings by 8 threads stalled their process for 5 s. No byte was wrong.

**Cause.** A page fault holds its page's lock while the mount reads the caller's memory map. Another thread's `fuse_file_mmap` holds the map's lock and waits for that page. The read's timeout ends the cycle, and the page is then served.

**Why it stays.** Only the map tells this request from that of `sendfile`, and a timeout counts as a mapping. With a timeout of milliseconds, a loaded node would again give zeros and old pages to plain copies.

**Test.** `test_page_fault_does_not_wait_for_another_threads_mmap` is expected to fail.
