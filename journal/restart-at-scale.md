# Managers after many epoch changes, on 1,000 machines

A run with 331 servers, 5,296 groups and 659 mounts made 22,000 epoch changes in 2 minutes. The placement leadership
then changed every 3 to 4 s, and after a SIGKILL of all nodes the first etcd learner took 47 s to join.

The local runs below had three managers, 8 servers and 5,296 groups on tmpfs. A temporary generator in the leader
rewrote group entries through `PlacementStore::commit`. The machine was under unrelated load.

## Leadership changes

The leader renewed only after `verify_store()`, whose refresh queues behind the placement transaction in progress, the
next one, and a reload after a conflict. The renewal then waits for one more in `EtcdStore`'s write mutex. So transactions
of about 500 ms could exceed the 1.5 s timeout. Two leaders conflict, which adds reloads of the whole state.

Now the leader waits a quarter of a round (62 ms) for the verification, and otherwise renews on the previous result. A
failed verification still ends the renewals, other managers still verify before each round, and P8 never depended on the
election.

With the three etcd processes and 22 busy loops on one core, and 20,000 offered changes a second for 20 s:

| | Takeovers in three runs | Longest placement transaction |
|---|---|---|
| Before | 2, 3, 3 | 3.0, 3.2, 1.8 s |
| No wait for the verification | 0, 0, 0 | 1.2, 3.2, 2.4 s |
| 62 ms wait (kept) | 0, 0, 0 | 1.4, 1.5, 1.0 s |

With 12 busy loops (transactions up to 1.2 s) the old code had no takeover. The large run did not log its transactions'
times, so this cause is inferred for it. Its first takeover followed 1.8 s without a log line from the leader, which may
also have been a stall of the event loop or of the virtual machine. A renewal still waits for the write mutex.

Without any wait, the simulator's schedule changed, and `ThroughputRecoversAndCopyingWaitsForTheEndOfTheLoad/Disk` failed
on seeds 1 and 9 of 0 to 19. The short wait keeps the old order while etcd is fast. That scenario fails on seeds 7 and 17,
before and after this change (2,883 and 2,492 writes, expected about 2,965), which is open.

A second cause is possible while servers start. A manager that reached more servers than the leader's last renewal named
took over after 3 s, even if both counts were rising. The 3 s now restart whenever the leader's count reaches a new
maximum. Only a unit test reproduces this.

Wrong guess: `balance_targets` blocks the loop for the whole timeout. It takes 130 to 330 ms for 331 servers.

## The join of 47 s

Not reproduced, and its cause is unknown.

| Local restart of all nodes | First learner | Second learner |
|---|---|---|
| 2,097 log entries, about 27,000 puts, 8 cores | 1.2 s | 1.4 s |
| 888 entries with up to 160,000 puts, everything on one core | 2.7 s | 9.3 s |

The replay is bound by the CPU, and grows with the puts since the last snapshot. In the large run the second learner
replayed the same log in 6.1 s, once the other managers served. So the size of the log does not explain 47 s.

What differed for the first learner is that 990 nodes were retrying, each time on a new connection: a server every 50 ms,
and a client's call every 250 ms at each manager. That is a computed 2,200 connections a second to each manager from the
servers, and 2,600 from each pending call of the mounts, on machines whose packets pass through a tunnel on their own cores.
Against this explanation, no launcher request exceeded its 2 s timeout in those 47 s.

The delay between two attempts at one manager now grows to an eighth of the outage, up to 1 s. From 8 s on, that is 6.7
times fewer connections from servers and 4 times fewer from clients, and it prolongs an outage by at most 1 s. The launcher
also logs each step of a join, so that the next run shows where the time goes.

| Guess | Finding |
|---|---|
| The learner repeats the followers' reads of the whole state, which are log entries | etcd removes the ranges from a transaction whose result no local client awaits. |
| The restart after 300 ms kills a learner that is still applying | It does, once. That cost about 0.1 s on 8 cores and 1 s on one, and the replay continues. |
| `read_log_summary` every 20 ms on the event loop | Not measured alone. The joins above include it. |

Not tried: keeping the connection to a manager that answers EAGAIN; and packet loss, since the kernel had no netem.

## Why serving waited for that join

After a restart of all managers there is one voter, not two. The first learner becomes the second, and nothing may be acknowledged
from one disk. So some join is always on the critical path. But it did more work than it needed, and no other manager could replace it.

The run's log had 4,987 entries, below `--snapshot-count=10000`, so the learner replayed the cluster's whole history. From the first snapshot on,
it gets the database instead. The count is now 1,000. With 4,000 entries of 60 puts each, in three alternating runs on tmpfs:

| Snapshot count | First join, s | That learner's CPU time, s |
|---|---|---|
| 10,000 | 3.5, 3.4, 3.6 | 5.8, 5.7, 5.9 |
| 1,000 | 1.4, 1.5, 1.5 | 1.8, 1.8, 1.8 |

The 47 s are still not reproduced, so this removes only their most likely part.

A learner that hung while its manager kept answering blocked the other managers for ever, and with them the cluster.

| Option | Verdict |
|---|---|
| Serve from one voter | A change would be on one disk. |
| Two learners at once | etcd 3.4 allows one. |
| The waiting manager removes a learner after a timeout | Not built. If both need 47 s, doubling timeouts from 10 s would take about 190 s. |
| **A learner whose database stops changing gives up** | Chosen. It never interrupts a slow join that makes progress, and so does not shorten one. |
