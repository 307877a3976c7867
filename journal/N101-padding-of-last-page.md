# N101: an untraceable `sendfile` returned zeros for appended records

Found by an independent test of the clients.

**Symptom.** A copy of a growing file ended with zeros in place of a record.

**Cause.** The mount cannot refuse such a page read, because it equals a page fault. The kernel pads the last page with zeros. An append or a `stat` then raised the cached size within that page.

**Fix.** A short page read is repeated if the file has grown meanwhile. The mount records where the padding starts, and drops those pages before it lets anything raise the cached size. It does that by a notification, since closing its own descriptor would wait for the lock that an append holds.

**What remains.** `filemap_splice_read` reads the size just after it has unlocked the page. A thread that is preempted between the two, for as long as the notification and the raise take, can still copy padding. The mount sees neither step. That was not observed.

**Cost.** One notification for the first extension after a read of the last page.

**Test.** `test_copy_of_a_growing_file_to_another_mount_has_no_zeros`.
