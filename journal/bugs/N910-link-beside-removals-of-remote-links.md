# N910: `link` gives `ENOENT` while its node removes links that another node makes (narrowed)

**Found by.** The test of the fix of [N822](N822-link-enoent-beside-removals.md).

**Symptom.** Three threads made links on one mount and removed them on a second one, where a fourth thread linked the same file. Beside four threads in `stat`, 40 of 248 links failed. With at most two such threads, none of 714 did.

**Cause.** Inferred, not traced. The kernel discards a reply if the inode has changed since the request. So it can miss the lookup that counts a remote link, and yet decrement its count when it removes that link.

| Option | Why not |
|---|---|
| Add the unfinished removal to the count (built, N822) | It is exact only if the kernel has taken the removal's own lookup. |
| Refresh the count before the reply to the unlink | The mount's own call starts at the root, whose lock that unlink can hold. |
| Fail the unlink with `ESTALE` | The kernel repeats a call once, and can discard that lookup too. |
| Always cache a very large count | `AT_STATX_DONT_SYNC` would show it for every file, and `inotify` would never report `IN_DELETE_SELF`. |

**Fix.** The lookup of an unlink, or of a rename's target, gets an alias from `NodeAliases`, so the kernel decrements the count of a temporary inode. That applies if the file has several names.

**A first version** gave the alias only for a name that the kernel did not know, or within 1 s of another removal. An independent test of it failed 108 of 140 links: `rm` calls `lstat` first, and local appends made the kernel discard each reply for that known name.
The same test now fails 0 of 30. The table is of the first version.

| Removal | Failed links before | After |
|---|--:|--:|
| `unlink` | 56 of 314 | 0 of 494 |
| `lstat` and `unlink` | 75 of 409 | 0 of 463 |
| `rename` onto the link | 1 of 278 | 0 of 279 |

**Cost.** Such a removal takes up to two more requests to a manager. A watch of the file itself gets no `IN_ATTRIB` for it, and `AT_STATX_DONT_SYNC` shows the earlier count.
The kernel drops the name's entry before the removal, even one that fails. So `/proc/PID/fd` shows it as deleted, and a bind mount on that name is detached instead of giving `EBUSY`.

**What remains.** The lookup of an untraceable caller's unlink equals that of an open, which needs the real inode. And by reading: the removal of a file's only name gets no alias, since `IN_DELETE_SELF` depends on its count, so a remote link during that call can be missed.

**Tests.** `test_link_finds_an_appended_file_after_the_removal_of_a_remote_link` and `test_link_finds_its_source_beside_removals_of_remote_links`. The latter's case `untraceable` is a non-strict expected failure.
