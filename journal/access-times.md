# Access times

**Problem.** `find -atime +30 -delete` removed input files that jobs read daily. A restore by 65,536 ranks must not make a commit for each, and reads must work without managers.

| Option | Assessment |
|---|---|
| The manager updates the time at an open for reading | No new message. But the open would wait for a commit, an open without a read would count, and a file that stays open for weeks would not. |
| The servers report reads, as they do writes | It would add work to each read on the servers, whose CPU is the limit. A report comes seconds late, and would replace the time that `tar --atime-preserve` restores. |
| **The client's first read starts an update in the background** | Chosen. None of the three was measured. |

The client applies the rule of `relatime` to the attributes of its open, so most reads send nothing. The request has the access time that the client knows, and applies only if the file still has it.
So the first rank of a restore makes the one commit, and the other requests change nothing. A mount's ranks share one request; each process of the C API sends its own, as it does for its open.
The same comparison keeps a delayed request from replacing a different time that a user has set.

A file that is being written is due again after each write. An open file therefore sends at most one request a minute.

`ldfs_close` and `ldfs get` wait until the update is 1 s old, because the process may exit next. A mount waits for nothing. An update that no manager answers in 60 s is repeated by a later read.

Listings do not update the access time of a directory: a purge itself would refresh all of them.
