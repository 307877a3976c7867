# N573: `inotify` showed the names in another user's private directory (narrowed, open)

**Found by.** An independent test of access control.

**Cause.** The mount leaves permission checks to the managers, which see only requests. `inotify_add_watch` checks read permission in the kernel, which lets it pass without a request, and then reports this node's calls.

**Fixed part.** The lookup of a directory that the caller may neither read nor search fails with `EACCES` if it belongs to `inotify_add_watch` or `fanotify_mark`.

**Still open.** That stops tools, but not a user who wants the names. A watch through an `O_PATH` descriptor sends no request. Nor is a watch refused if the directory is searchable, or if the call is unidentified or of a 32-bit program.

**Failed attempt: `default_permissions`.** It refuses the watch through a descriptor too. In a trial on one loaded machine:

| Effect | Result |
|---|---|
| Open and close of a file three directories deep, 3 runs of 500 | 1,615 to 1,739 us instead of 1,033 to 1,094 us, because each component takes a second request |
| ACLs | `test_random_commands_match_the_local_file_system` failed. The kernel would check only the mode bits. |
| The mount's own calls | It deadlocked at its start, unless `SpliceGuard` was turned off. |
| `test_waiting_opens_share_a_truncate_and_a_later_one_does_not` | It hung. The cause was not examined. |

A complete fix needs that option, `FUSE_POSIX_ACL`, and own calls that pass the kernel's checks.

**Cost.** A lookup of another user's directory that group or others may not search reads the caller's system call.

**Tests.** `test_only_a_readable_directory_can_be_watched`, and `test_private_directory_cannot_be_watched_through_a_descriptor`, which is expected to fail.
