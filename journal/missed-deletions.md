# A server that misses an unlink

**Problem.** Deleting an inode removes its extents but leaves the group's coverage. A server that had not
yet heard of the unlink could backfill from one that had, become complete, and serve a hole. A repair found
no copy and returned `EIO`. `deletion_test.cpp` reproduced both. The client's size query after the hole got
`ENOENT` from another server, so the test watches the messages and not only the result.

| Option | Verdict |
|---|---|
| Send the whole deleted set with each scan | It has up to one interval per live file, so a reply could exceed the frame limit. |
| Send the intervals in each page's key range | Chosen. A page ends early at 65,536 intervals. |
| Store the set in the store's checkpoint | Its four copies would be rewritten every second. |

The set is in memory only, so a restarted source has the gaps without knowing why. It therefore refuses
scans until the manager marks a page as the last of the set. That adds one round trip to a restart, and a
source that the leader cannot reach after its restart serves no backfill.
