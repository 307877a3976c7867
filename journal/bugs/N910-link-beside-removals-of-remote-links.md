# N910: `link` gives `ENOENT` while its node removes links that another node makes (open)

**Found by.** The test of the fix of [N822](N822-link-enoent-beside-removals.md).

**Symptom.** Three threads made links on one mount and removed them on a second one, where a fourth thread linked the same file. Beside four threads in `stat`, 40 of 248 links failed. With at most two such threads, none of 714 did.

**Cause.** Inferred, not traced. The kernel discards a reply if the inode has changed since the request. So it can miss the lookup that counts a remote link, and yet decrement its count when it removes that link.

| Option | Why not |
|---|---|
| Add the unfinished removal to the count (built, N822) | It is exact only if the kernel has taken the removal's own lookup. |
| Refresh the count before the reply to the unlink | The mount's own call starts at the root, whose lock that unlink can hold. |
| Fail the unlink with `ESTALE` | The kernel repeats a call once, and can discard that lookup too. |
| Always cache a very large count | `AT_STATX_DONT_SYNC` would show it for every file, and `inotify` would never report `IN_DELETE_SELF`. |

**Test.** `test_link_finds_its_source_beside_removals_of_remote_links`, a non-strict expected failure.
