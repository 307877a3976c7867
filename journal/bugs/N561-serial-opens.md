# N561: 65,536 ranks on 64 mounts did not write 40 GB in 90 s

**Found by.** The checkpoint on 64 separate servers.

**Cause.** The kernel runs the lookups of a node's opens with `O_CREAT` one at a time. Each rank waited for the round trips of all earlier ones, and then shared no request with them: it asked every server for its fences, and made 8 requests to the managers.

**Fix.** The preload library shows when an open has started, and the mount answers it from a reply whose request was sent later. [The design](../creating-opens.md) has the options, the figures of one mount, and what is left.

**Cost.** One more system call in each open with `O_CREAT` under `ldfs run`.

**Tests.** `test_preload_opens.py`: 512 waiting opens made over 1,000 requests without the fix, and must make fewer than 256. Its other tests fail if the mount ignores the start time or the time namespace. `RecentRepliesTest` and `OpenStartTest` cover the rules.
