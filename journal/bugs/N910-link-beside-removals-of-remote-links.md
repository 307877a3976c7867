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

**Fix.** The lookup of an unlink, or of a rename's target, gets an alias from `NodeAliases`, so the kernel decrements the count of a temporary inode. That applies if the file has several names, and the kernel does not know that name.
Without it, 56 of 314 links failed beside such unlinks.

**Failed attempts.** `rm` and `mv` call `lstat` first, so their name is known, although the kernel can have discarded each reply for it.

| Alias for a known name | Result of an independent test |
|---|---|
| Within 1 s of another removal | Local appends discard the replies too: 108 of 140 links failed. |
| Always | No link failed. But the kernel drops the name's entry before the removal, so any user's refused `rm` detached a bind mount on it, and `/proc/PID/fd` showed it as deleted. That was worse, and was undone. |

**Cost.** Such a removal takes one more request to a manager. A watch of the file itself gets no `IN_ATTRIB` for it, and `AT_STATX_DONT_SYNC` shows the earlier count.

**What remains.** The removal of a known name, and any removal by an untraceable caller, whose lookup equals that of an open.

**Tests.** `test_link_finds_its_source_beside_removals_of_remote_links[unlink]` and `test_refused_rename_onto_a_hard_link_keeps_its_cached_name`. The former's other cases, and `test_link_finds_an_appended_file_after_the_removal_of_a_remote_link`, are non-strict expected failures.
