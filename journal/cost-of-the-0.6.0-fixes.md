# What the fixes of ordering, times, transactions and copies cost

Commit c45f9162 against 4c2467b4, in three alternating runs on an otherwise idle virtual machine with 32 AMD EPYC cores, and 4 servers on tmpfs. Each checkpoint has 3 GiB and 64 ranks.
Times are in milliseconds. The first pair of runs was slow in both commits, since the machine's memory was untouched.

| Command | Before | After |
|---|---|---|
| `bench checkpoint`, single records | 2,510, 1,419, 1,468 | 2,282, 1,531, 1,594 |
| The same in lists of 178 | 2,678, 737, 785 | 1,127, 771, 772 |
| `bench restore` in lists | 415, 441, 458 | 639, 418, 409 |
| Checkpoint on a mount under `ldfs run` | 4,028, 1,788, 1,846 | 2,704, 1,875, 2,056 |
| Its restore | 1,455, 1,366, 1,382 | 1,473, 1,435, 1,492 |
| `put -r` of 4,000 small files | 971, 776, 743 | 885, 888, 879 |
| The same again | 341, 254, 268 | 304, 329, 345 |
| `get -r` of those files | 548, 378, 412 | 547, 535, 560 |
| `get -r` of a checkpoint | 1,634, 921, 939 | 951, 933, 909 |
| `cp -a` of those files to a mount | 22,397, 17,728, 16,943 | 18,789, 17,375, 22,202 |

In the two later pairs, single records are about 8% slower, and lists are unchanged. That has not been attributed to a single change; each record now has [times](record-times.md) in its header, and an entry in the members' table of uncommitted writes.
Tree copies of small files take 15 to 40% longer, for their [leases](bugs/N446-download-holds-no-lease.md), [second status](bugs/N443-zeros-in-the-copy-of-a-rewritten-file.md) and syncs.
All medians except that of the mount's restore lie within the range of the earlier commit.

## The dates of backups' records, and truncates by name

Commit 802fe94e against 74b74eee, which has the fixes of N872, N880 and N911. The machine and the cluster are as above. Each checkpoint has 4 GiB and 64 ranks. The figures are the medians and ranges of five alternating runs, in milliseconds.

| Command | Before | After |
|---|---|---|
| `bench checkpoint`, single records | 1,906 (1,871 to 2,121) | 1,878 (1,847 to 1,900) |
| The same in lists of 178 | 955 (903 to 1,218) | 993 (924 to 1,018) |
| Checkpoint on a mount under `ldfs run` | 2,335 (2,224 to 2,645) | 2,313 (2,259 to 2,332) |
| 1,000 times: open one file with `O_TRUNC`, write 4,000 bytes, close | 3,738 (3,587 to 3,855) | 3,875 (3,676 to 3,986) |

The checkpoints are unchanged. The rewrites take about 4% longer, which fits their additional lookup. Restores were not measured, because the benchmark's command was wrong.

## The fixes N945 to N991

Commits cfcddd9b and 5fbd166a ran alternately, five times each, on an idle machine with 32 cores, and four servers in tmpfs. The values are the median and the range, in ms.

| Job | Before | After |
|---|--:|--:|
| `bench checkpoint` of 6 GiB, 32 writers, lists of 178 | 1,556 (1,492 to 1,719) | 1,579 (1,483 to 1,883) |
| `bench restore` of it | 764 (707 to 1,003) | 793 (720 to 1,073) |
| `get -r` of it | 1,893 (1,701 to 2,120) | 1,801 (1,715 to 2,224) |
| `put -r` of it, with a lookup for each part (N949) | 1,469 (1,414 to 1,831) | 1,555 (1,414 to 1,688) |
| `put -r` of one file with 401 names (N948) | 15,619 (10,794 to 19,634) | 1,205 (1,071 to 1,434) |
| 2,000 rewrites with `O_TRUNC` on a mount | 9,185 (8,195 to 10,414) | 8,910 (8,305 to 10,910) |
| The same through a symbolic link (N880) | 10,022 (9,344 to 11,385) | 9,406 (8,867 to 9,722) |

Only the hard links differ by more than the ranges. The round trip to the manager was that of loopback, so the added lookups cost more on a real network.
