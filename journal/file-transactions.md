# File transactions

## Problem

Each group applied a truncate alone. A mount that was killed in `ftruncate(0)` left a full-size file with zeroed stripes in 5 of 24 tries, and one paused
server failed 61 of 200 ranks' truncates (N276). Appends worked around partial truncates with overhangs, barriers and holds of 1 s and 20 s, and still
had four wrong results (N22, N23, N236, N290). A size query asked every group, also for a file of one byte.

## Decisions

[The design](../docs/internals/transactions.md) is a two-phase commit that the home group's primary coordinates. The alternatives were compared by reasoning,
unless a number is given.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who coordinates | The home group's primary | The client: a paused one holds the file, and thousands of `O_TRUNC` opens need someone to merge them. The cost is that two primaries need a link that nobody monitors, so requests take a detour after 250 ms. |
| Prepared state | Durable | In memory only: after any failover, each group would have to ask the home group before it served any file. |
| Its storage | Registers: the tombstone of a reserved inode, whose offset is the value | A new record kind needs changes to the log, the index pages, the scan and the backfill. A payload needs space on a full disk, a disk read, and repair. |
| The decision | The home group's own tombstone | A separate record takes another commit, and can disagree with the tombstone after a failover. |
| Merging | One kind in each transaction, ordered so that one size results | "Cut at the smallest, set the last" needs two tombstones, and a resend cannot tell from one size whether it was included. |
| Resends | The decision's write id is (inode, transaction, size), in the applied table | Storing every merged write id takes 65,536 entries for one open storm. |
| A crossing record | The caller stages it while the file is held, and the finish cuts what is unconfirmed | Payloads in the decision are written twice, and a group may have no space for them after the commit. |
| Undoing staged records | A first decision for the old size | An undo record in each group is another tombstone, which in the home group looks like a decision. |
| Two generations in a size query | Return the later transaction's size | Repeating the query starves under continuous appends. |
| Groups above an old bound | Ask the home group first, so that only a later generation matters | A baseline generation for each raise is more state. The price is a second round trip for files of several stripes. |
| Files of 0.4.0 | A flag in the layout | "No register means all groups" costs each small file a commit, and leaves empty files slow. |

## Model

`tests/models/file_transaction.pml` has a truncate or a crossing append, a positional write, a size query, a raise of the bound and a failover with a
deposed coordinator that keeps running. It has no violation in 5.8 million states with two transactions, nor in 37.6 million with three. Each of seven variants without
one rule has one. It has no merging, which a table test and the simulator cover.

## Figures

Commits 1ba574a and 58c27f9, three alternating runs each, with 8 servers on tmpfs and 32 cores. The clients are threads of one Python process, which limits the rates of small appends. Medians and ranges:

| | 0.4.0 | Now |
|---|--:|--:|
| Appends of 100 bytes a second, 1 client | 673 (645-713) | 1,699 (1,691-2,007) |
| 32 clients | 5,118 (4,939-5,158) | 5,256 (5,212-5,410) |
| 256 clients | 6,081 (5,154-6,131) | 6,002 (5,709-6,589) |
| Appends of 47,008 bytes a second, 1 client | 591 (554-635) | 482 (472-496) |
| 32 clients | 683 (657-754) | 1,708 (1,686-1,981) |
| 256 clients | 352 (326-364) | 2,691 (2,276-2,996) |
| An append of 1 MiB, ms | 35 (8-40) | 13.3 (13.3-13.5) |
| Size of a file of 1 byte, ms | 0.85 (0.81-0.93) | 0.31 (0.28-0.34) |
| Size of a file of 240 MiB, ms | 1.16 (1.12-1.19) | 1.67 (1.50-1.79) |
| Truncate of the small file, ms | 1.92 (1.86-2.33) | 0.60 (0.54-0.62) |
| Truncate of the large file, ms | 2.96 (2.74-3.04) | 4.55 (4.30-4.62) |
| 256 concurrent `truncate(0)`, s | 0.13 (0.12-0.16) | 0.07 (0.07-0.08) |
| Checkpoint of 2 GiB by 256 ranks, s | 0.85 (0.80-1.62) | 0.84 (0.83-1.19) |
| Its restore, s | 0.55 (0.55-0.67) | 0.63 (0.56-0.74) |

Large files pay for the second round trip of a size query, and for the prepare. So one client's appends to a large file are 18% slower.

## What went wrong

- **A short read ended inside a record.** After its size query, a read raised the size from a later reply of one group, which can end at a stripe's end. The swarm found this
  in 7 of its first 160 seeds. Only a size query now ends a short read.
- **The first version let a paused truncate cut younger writes.** That is linearizable, since the call has not returned, but 0.4.0 refused it, and three of its tests said so. A job that is
  restarted beside a paused node would lose its checkpoint. A delayed truncate now asks for the age of the data that it cuts. Changes of the size do not count, which was the cause of N276.
- **N290 had a second cause.** Refusing to move a record past a positional write is not enough, because the size query itself can see only the later of two writes.
- **A resent append could report a wrong offset**, as in 0.4.0, if a write or truncate had replaced the start of its record. The primary searched the index for the record's version. The stronger
  checker found it in 2 of 8,500 seeds. The offset is now part of the write id, which deletes the search.
- **An acknowledged truncate had no effect** in 1 of 11,000 seeds. The delayed request of a finished `truncate(0)` needed no confirmation, since the file was empty, and so undid a merged truncate to a higher size.
- **A resent write got `ESTALE` beside a `fallocate`** in 1 of 7,000 seeds. Its group had asked for the outcome, which did not say that it was no truncate. The coordinator now answers from memory while it finishes that transaction. At other times the error remains possible, and no test but that seed covers it.
- **Truncates got needless `ESTALE`** in 2 of 500 seeds, because ages that survive a restart are only lower bounds. A refusal now needs an upper bound.

## Costs and limits

- A client's first write past the first stripe needs the home group, so it waits for a failover of that group.
- A record that a dead appender of 0.4.0 left incomplete at the end of a file stays as it is. 0.4.0 completed it at the next append. It was never acknowledged, and completing it would need the
  overhang's code.
- The truncate of `O_TRUNC` still counts from when the file is open. From the start of the open, it would fail whenever the managers are slow and another rank has written its first line to a shared log.
- If all members of a group have lost the times of its records, a delayed truncate cuts them. Otherwise no `O_TRUNC` could start during an outage.

## Review

A review by a model that had not written the code found seven faults that 800 simulator seeds had missed. Each has a test in `transaction_race_test.cpp`.

| Fault | Cause |
|---|---|
| An acknowledged append was lost | The home group moved away and back while its coordinator waited. The coordinator then read a later transaction's decision as its own. The model has only one failover. |
| A read returned 3 bytes of a 5-byte write | The first fix for short reads cut a repeated read at the older size, and a released test was changed to match. That test was right. Only a size at the end of a stripe needs another query. |
| A read returned zeros past the end | A group above the bound gets no tombstone, so the reader did not notice a truncate. |
| A slow read returned staged bytes | The check for a new transaction ran only if the size had grown, which it has not after a truncate. |
| A backfilled file had the wrong bound | Its source deleted it between its data and its registers. |
| Reads timed out on a full file system | The prepare fitted and the finish did not. Headroom in the reserve did not help, since a blocked write takes the whole reserve at once. Reads now use a known outcome that cuts nothing. |
| Reads timed out after the loss of the home group | They now get `EIO`. |
