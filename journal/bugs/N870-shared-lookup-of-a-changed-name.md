# N870: a waiting open used the shared lookup of a name that had changed

**Found by.** An independent test of the [shared opens](../creating-opens.md), without faults. No release has the bug.

- 512 ranks under `ldfs run` opened one name with `O_CREAT`, and each 32nd unlinked it first. 760 of 41,472 opens failed with `ESTALE`.
- An open with `O_CREAT | O_TRUNC` that waited behind `mv f f.1` truncated `f.1`, and erased a write that had followed the rename. It never created `f`.

**Cause.** A shared lookup is right for some moment of the call, but the open and the truncate act on its inode later. That interval had grown from a round trip to the whole wait for the directory's lock, up to 1 s.
The kernel's only repetition after `ESTALE` waited again, and got another old reply.

**Fix.**

- The mount's own `unlink` and `rename` end the sharing of the earlier lookups of their names, even if they fail. So do a later `ENOENT` for the name, and an `ESTALE` that the shared lookup has caused.
- A call that the kernel repeats after `ESTALE` sends its own lookups.
- An open that really truncates first repeats a shared lookup. If the inode, mode or owner differs, it returns `ESTALE`. This covers other nodes' changes. An open that shares a truncate erases nothing itself, so it sends no request.

`rmdir` needs nothing, since only the lookups of regular files are shared. One invalidation time for the whole mount was not built: a removal of an old checkpoint would end all sharing.

**A failed first version** discarded the record of a thread's shared lookup at any failed request. The kernel's `GETXATTR` before each truncate fails, so nothing was verified:
with 256 ranks and a rename on another mount, 25 of 32 rounds lost the write. Now 0 of 40 do.

**What remains.** A lookup and its truncate are still two steps, as on a local file system. Without `ldfs run`, the same load lost the write in 1 of 18 rounds.

**Cost.** One lookup for each real truncate after a shared lookup. The managers' requests for 1,024 queued opens of a new file, in five runs on loopback:

| Flags | Before | After |
|---|---|---|
| `O_CREAT` | 5, 5, 7, 7, 7 | 5, 7, 7, 6, 7 |
| `O_CREAT` and `O_TRUNC` | 11, 14, 7, 13, 9 | 12, 13, 7, 14, 11 |

**Tests.** In `test_preload_opens.py`, all five cases of `test_waiting_open_sees_a_local_change_of_its_name` and `test_waiting_open_does_not_truncate_a_remotely_renamed_file` fail without the fix. `RecentRepliesTest` covers the repeated call.
