# N880: an open with `O_TRUNC` erased a file that another node had just renamed

**Found by.** An independent test of the mount: 11 of 144 rounds, without `ldfs run`. It was first counted under [X2](X2-write-reappears-after-a-younger-truncate.md).

**Symptom.** A calls `open("tmp", O_CREAT | O_TRUNC)`. B renames `tmp` to `final`, and reads it. Of 1,500 such races on two mounts:

| Outcome | Rounds | Explained by |
|---|--:|---|
| A opens the file, and B reads it empty | 1,461 | The open precedes the rename. |
| B reads the data after its rename, and then the file becomes empty | 39 | No order of the calls |

Linux permits the second outcome too, because it releases the directory before it truncates: ext4 gave it in 1,030 of 30,000 races within 100 µs. But there the gap is microseconds, and in ldfs it lasted for as long as the truncate was delayed.
`truncate(2)` and `ldfs_open` had the same gap.

**Cause.** The managers resolve the name, and the servers truncate the inode later.

**Fix.** The caller repeats the lookup between the transaction's proposal and its confirmation. The groups hold all reads and writes of the file during that time, so the call takes effect at the instant of that lookup.
If the name has changed, the caller does not confirm. `ldfs_open` then starts again, and the mount returns `ESTALE`, on which the kernel does. The kernel's requests have no name, so the mount remembers each thread's last lookup.
A second lookup *before* the transaction, as for [N870](N870-shared-lookup-of-a-changed-name.md), only shortens the gap.

**Cost.** One lookup for each truncate by name that changes the size, while the file is held. An empty file needs none. If the lookup takes over 50 ms, the transaction is repeated with a longer wait. A refused truncate holds the renamed file for 50 ms.
A name whose files are renamed twice during one call gives `ESTALE` on a mount, as in [K43](K43-path-replaced-twice.md).

**A first version** had three faults, which an independent test of the fix found:

| Fault | Correction |
|---|---|
| It verified only the last component, and missed the rename of a directory in 10 of 10 rounds. | The mount joins the thread's consecutive lookups into one path. |
| All callers of other pid namespaces have thread id 0, and replaced each other's name in 15 of 15 rounds. | That id has a name for each inode. |
| An open of `/proc/self/fd/N` verified the name of an earlier call, and returned its `EACCES`. | Each failed verification but a timeout gives `ESTALE`. The kernel's repetition has no earlier name. |

**Symbolic links and `..`.** The kernel resolves both without a lookup, so the joined path started again after them. `PathWalks` now keeps all lookups of a thread's walk, and the truncate verifies all segments concurrently. One after another, 16 segments delayed it enough to give `EIO` beside a writer, with 40 ms to the manager.
A walk ends at a file, at a failed lookup, and at any request but `LOOKUP`, `READLINK`, `GETXATTR` and `CREATE`. The same mistake was in two more cases: the directories were dropped when the kernel repeated the lookup of a replaced name, which an independent test of the connectors found too, and a create request that found the file verified only its last component.

A call that sends only lookups, such as an open with `O_PATH`, adds them to the next call's walk. If their names have changed, that costs one `ESTALE`, which the kernel hides, because its repetition has a walk of its own. A single rename during that repetition then fails the call: 10 of 96 in an independent test.
In 15 s beside constant renames of such earlier paths, none of 1,342 truncating opens failed. The cost is one lookup for each further segment, and `ESTALE` if a link of the path is replaced twice during one call.

An independent test found two needless `ESTALE` errors, which are fixed:

| Case | Before | After | Correction |
|---|--:|--:|---|
| A caller of another pid namespace verified another user's hard link, in a directory that it may not search. | 36 of 227 | 0 of 324 | Thread 0 has a walk for each inode and user. |
| The path of an earlier `chdir` was joined with the next lookup, and used up the kernel's one repetition. | 6 of 32 | 0 of 32 | No lookup continues a finished walk. |

Its third find is [N971](N971-truncating-open-of-a-replaced-name.md).

**What remains,** on a mount only, and as on a local file system:

- For callers of other pid namespaces, it verifies only the last component, and only for one of several concurrent calls of a user on a file.
- It does not see a symbolic link on another mount or file system.
- It verifies the last 16 segments, which bounds the cost of many calls that send only lookups. A `..` above the starting directory sends no request; see N40.
- It truncates a file that has lost its last name, because refusing that would fail the opens of a name that is often replaced.

The requests of other pid namespaces all have thread id 0, and no other field tells their callers apart. Neither option below was built:

| Option | Why not |
|---|---|
| Keep the file's name after a truncate has used it | A second caller's delayed request equals the kernel's repetition of an open of `/proc/self/fd/N`. So `> /dev/stdout` would fail after the rename of a log. |
| Join the lookups of all such callers by their directories | One caller's walk would become part of another's path, also during the repetition. An open relative to a directory would then give `ESTALE` while that directory is renamed repeatedly. |

**Tests.** `TruncatingOpenTest`, `PathWalksTest`, and `test_truncating_opens.py`. Its expected failure `test_truncate_from_another_pid_namespace_keeps_a_file_whose_directory_is_renamed` shows the remainder.
