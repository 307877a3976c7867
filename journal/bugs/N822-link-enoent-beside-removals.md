# N822: `link` gave `ENOENT` beside removals of other links

**Found by.** An independent test of the mount: 28 failures in 20 s with six threads on two mounts. With two threads that link and unlink, and two that call `stat`, one mount failed 31% of the links.

**Cause.** The kernel decrements its cached link count after the reply to an unlink, or to a rename that replaces a name. A concurrent lookup or `stat` could already have left that name out. The count then reached 0, for which `vfs_link` gives `ENOENT` without a request.

**Fix.** `UnfinishedRemovals` tracks a removal from its request to its thread's next request, or to 1 s after the reply. Meanwhile a lookup's reply adds 1 to the count. `stat` returns the count of its reply, so that stays exact, and the kernel is made to discard it.
The same run then failed 0 of 358 links.

**Cost.** One invalidation for each `stat` in that period. `AT_STATX_DONT_SYNC` can show the count from before the removal, and `inotify` can miss `IN_DELETE_SELF` if another thread removes the last name within that second.

**What remains.** [N910](N910-link-beside-removals-of-remote-links.md).

**Tests.** `test_link_finds_its_source_beside_removals_and_stat_calls` and `test_link_finds_a_source_that_is_never_removed`.
