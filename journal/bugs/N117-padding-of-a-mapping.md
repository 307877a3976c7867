# N117: `sendfile` passed the end of a file that another process mapped

Found by an independent test of the clients. The fix of N44 caused it.

**Symptom.** A copy of 100,001 bytes had 102,400, the rest zeros.

**Cause.** Readers now had the sentinel. The mount lowered it before a short page read only for unidentified callers, so a page fault cached the padded last page under the sentinel, where `sendfile` found it.

**Fix.** Every short page read waits for the lowered size. If that fails, the read still succeeds, since an error would end the program.

**Rejected.** Giving readers no sentinel: writers have the same fault, and asynchronous reads would get false ends of file again.

**Cost.** The first fault on a file's last page makes three more calls on the mount.

**Test.** `test_padded_page_of_a_mapping_is_never_cached_under_the_sentinel`.
