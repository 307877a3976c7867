# Restarting etcd members safely

## Problem

etcd 3.4 lets a member vote on an old or empty disk. With one member absent during a write, a second
rolled back and the third down, the first two elect a leader that lacks the write (R11). A member
cannot tell that its own disk is old, so it must never simply resume.

With a quorum of others the answer is simple: remove the member, add a learner, promote it. The
decision was about the case without a quorum, where all managers first compare their logs.

## Options

1. **Restart the best two normally, and rejoin the third.** Not built. It needs both to be voters of
   the latest configuration, which fails when the power goes during a rejoin and one of the two
   remaining voters comes back empty, and when two managers are lost. So it needs option 3 as well.
2. **`--force-new-cluster` on the best one.** It discards entries above the stored commit index,
   which etcd does not sync, and so drops the last acknowledged transaction. The unit test of the
   forced start loses its key in this way when option 3's records are left out.
3. **Extend the best log, then force it.** Chosen: one path for the first start, a power cut, removed
   managers, and growth from one manager to three. The launcher has to parse the log anyway, and
   appends three records: a term raised by 1,000,000 (so that a removed manager's log never wins
   later), its own promotion (it may have been a learner), and a commit index at the end. The cost is
   a dependency on the log format, so the package requires etcd 3.4.

Option 3 briefly has one voter. Managers therefore serve only from two voters on, and a joining
manager keeps its old member directory until the new one has caught up.

## What went wrong

Rough times, on one machine under unrelated load.

| Finding | Fix | Effect |
|---|---|---|
| Raft drops a membership change, with no answer, while another is pending. Two managers joined at once. | Join 200 ms apart, by name | First start of three: 3.1 s to 1.2 s |
| For the same reason the first member's update of its own address timed out in 9 of 74 recoveries, and it then restarted. | Update only a changed address, later, and retry | No timeout in the next 47 recoveries |
| A learner that catches up from a snapshot misses the answer to its first proposal, and serves after 6 s. It appears only beyond 10,000 entries: in a 60-round fault run, and in every real cluster. | Restart the learner once it has caught up | Join: 6.2 s to about 1 s |
| The last manager never stopped its member after the other two were removed, since no peer was waiting. | Also stop when a majority is absent | Recovers |

A restart of all three takes about 2 s.

## One voter after a late removal

A joining manager removes an unreachable manager's learner, which may be promoted before the request
arrives. Readiness was polled every 0.5 to 2.5 s, so the remaining voter kept serving. With removals
injected through etcd's API, it acknowledged a create in 4 of 4 runs.

| Option | Verdict |
|---|---|
| Remove only if still a learner | etcd has no conditional membership change. |
| Decide between promotion and removal by a compare-and-swap | Not built. A manager that wins and then dies blocks every other join, and two concurrent removals of voters still leave one. |
| List the members after each transaction | Chosen. Ids are never reused, so two ids that vote before and after it voted throughout. After a failed check, an empty write first replicates whatever one voter committed. |

The list costs one more local call for each transaction, and none with one manager. Seconds on a
shared machine with three managers, in alternating runs:

| Member list | Load | 200 creates and unlinks, one client | 3,200 from 64 clients |
|---|---|---|---|
| None | Light | 2.55, 1.95, 1.77 | 2.36, 1.55, 1.49 |
| JSON | Light | 3.73, 3.40, 3.25 | 2.35, 2.25, 2.03 |
| None | Heavy | 5.53, 8.53, 10.33 | 4.63, 7.46, 8.53 |
| JSON | Heavy | 11.37, 10.52, 11.75 | 8.09, 8.66, 9.77 |
| gRPC (kept) | Heavy | 9.57, 10.19 | 7.42, 7.66 |

The third gRPC run exceeded the 25 s limit on a run, which includes the start of the cluster.

One window remained. The second voter can apply its own promotion before the leader does, and etcd applies an
entry while it is still writing it. So that voter listed two members and answered a transaction that only the
leader's disk held. With exactly two voters, the guard now first asks both for their lists. Both are needed for a
quorum anyway. This was found by reading; no test can delay the leader's apply loop, so none reproduces it.

## Losing the leader

etcd reports a proposal that it forwarded to a dead leader only after 6 s. So the store polls the term
while a transaction is pending, and fails the transaction, outcome unknown, when the term changes.
With a 500 ms election timeout, the longest file creation in each of 12 trials took:

| The etcd leader and its manager | Median | Worst |
|---|---|---|
| `SIGKILL` | 0.76 s | 0.98 s |
| `SIGSTOP` | 0.72 s | 1.81 s |
| `SIGTERM` | 0.07 s | 0.19 s |

## Traps in the gateway

- libcurl resends a POST when a reused connection closes without a response. A pre-request callback
  refuses the second transmission, and also tells "not sent" from "outcome unknown".
- etcd treats a transaction with comparisons and no operations as serializable. It gets a dummy read.
- JSON nearly doubled etcd's CPU time under namespace load, so transactions now use gRPC; see namespace.md.

## Defragmentation

In 3.4.23 a defragmentation and the application of a received snapshot both rename a file over the database, without a
common lock (etcd pull request 20659, issue 20271). Each manager defragmented its member at twice `metadata_limit`, and a
member that is blocked for that long is the one that falls behind and is sent a snapshot.

| Option | Verdict |
|---|---|
| Defragment only the leader | It can lose the leadership meanwhile. Narrower, but no proof. |
| Defragment a learner, whose files are disposable | A learner serves only status and range requests. |
| Rejoin instead | The snapshot is the leader's file, with its free pages. |
| `etcdctl defrag --data-dir` on a stopped learner | Another package, and a second start of etcd in each join. |
| Compact only, and defragment a member that is alone | Chosen. |

etcd reuses the pages that a compaction frees, so the file stays near twice the limit, as it did before. Only etcd's quota,
which counts free pages, needed it to shrink; the quota is now off, and `metadata_limit` is the only limit. The member that
starts the cluster has no leader but itself, so it defragments before the others copy its file.
