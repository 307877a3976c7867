# Transactions under load

## Problem

[File transactions](file-transactions.md) were atomic, but collapsed in large numbers, on slow links and on full disks. Ten bugs had three causes: no limit on concurrency, timers that took slowness for failure, and permanent records in
groups that had no data of the file.

## Decisions

The alternatives were compared by reasoning, unless a number is given.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is limited | Pending prepares, 256 for each shard | Transactions: one costs between 1 and thousands of requests. |
| How long a permit lasts | Until the proposals | Until the finish: a paused caller would delay other files. Finishes use the same queues as later prepares, so they limit themselves. |
| Failure of a request | A refusal, a new primary, or 2 s without a byte on the connection | A longer fixed timeout, which some queue always exceeds. |
| A broken link | A copy through a third process after 250 ms of silence | Replacing the request: 250 ms cannot tell a broken link from a queue. |
| Batching | Frames share a connection and its packets | One request for each server. It saves no record, and one slow group would delay the replies of the others. |
| Unused groups | One marker in each group, only when space is short | Always: it would replace two of three records by two round trips, and spread the marker's needless `ESTALE` after a failover to all clusters. |
| Who finds them | A query before any prepare | The group, when it gets the prepare. A delayed copy of that prepare would arrive after later writes, find no register that refuses it, learn that its transaction has committed, and cut those writes. |
| When they are checked | After all prepares | Together with them: a write to an unused group could survive while a later write to another group is cut. |
| Which file a marker is for | A table in the primary's memory | The applied table, which would keep an entry for each file and group for at least 15 s, as large as the records that it avoids. |

## Figures

One run each of the independent tests, with all processes on 4 cores that compilers also used, and disks on tmpfs. Before is commit c45f9162.

| Case | Before | After |
|---|---|---|
| 8,000 ranks reopen their files, 4 servers | 7,976 time out | None fails; 23 s |
| 400 ranks, 8 servers with links of 4 Mbit/s | 392 time out | None fails; the test takes 12 s |
| A truncate and an append during a checkpoint on saturated links | Both time out | Both succeed |
| A truncate with 300 ms between servers | It times out | The test takes 7 s |
| 1,000 opens with `O_TRUNC` on a full cluster | `ENOSPC`, also for the truncate that would free everything | All succeed |
| 500 truncates of sparse files on a full cluster | 294 succeed | All succeed |
| 160 appends of 1 MB through 100 Mbit/s | 159 time out | None fails; the test takes 40 s |
| An append that needs 10.5 s | It times out | The test takes 23 s |
| Twelve truncates beside a broken link | Up to 5.5 s | 1.5, 0.27 and at most 0.06 s; below 1.2 s without compilers |

The simulator truncates 2,000 files at once on links of 1 MiB/s, with less than 1.1 prepares for each file and group. A cluster of 64 servers was not measured.

## What failed

- **Keeping half of the log's reserve for finishes.** In the simulator that is 96 KiB, and the index takes 128 KiB at a time. Files became unreadable as before. The whole reserve, which is at least two segments, is enough there.
- **Planning a truncate only if its home group is short of space.** A cluster is full when its first server is. The files whose home groups avoided that server took 4 KiB of its reserve each, and 716 of 1,000 truncates failed. Now each reply
  says whether its group is short, and the shard remembers it. With both changes, 765 of those truncates succeed on its disks of 16 MiB, and the rest get `ENOSPC`.
- **Markers that name no file.** With markers forced in every cluster, 3 of 300 simulator seeds had a needless `ESTALE`, and none had a wrong result. Two of them do not seem to involve a marker. The third is [N610](bugs/N610-marker-of-another-file.md).
