# K58 to K63, K67: test limits that had changed without a review

An independent review read each change.

| Id | Verdict |
|---|---|
| K58, K61, K62, K63 | No fault is hidden. K58's first limit was a guess, K61 follows a change of behaviour, K62's probe only shows that a path ran, and K63's test assumed equal speeds on a shared machine. |
| K59 | 130 ms follows from the longer window. 400 ms does not: it is about what a window that never adapts gives. A limit of 200 ms fails with 335 ms. |
| K60 | The database's used size may now stay near 12 times the limit, not 2.5 times, since etcd is compacted by its size. That can hide a late compaction, but no loss. Not restored. |
| K67 | No `ENOSPC` is excused any more, but the swarm deleted the files of failed replacements unread. It reads them again, and CI's 801 seeds pass. `add_capacity()` still masks K33. |
