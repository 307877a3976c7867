# The cluster map in etcd

**Problem.** Servers and clients ask for "everything after revision R", so a manager's copy must be
exactly the stored map at some revision. Transactions have unknown outcomes, may run late, and two
managers may lead at once.

| Option | Verdict |
|---|---|
| A compare-and-swap per group, etcd's revisions | A manager cannot tell whether another wrote between two of its own transactions, except by a watch or by reading all keys. Not built. |
| The whole map in one key | 4,096 groups with their history pass the 1 MiB of a transaction. Not built. |
| A key per entry, and a head key that every transaction compares and rewrites | **Chosen.** One read of the head validates the copy. One transaction is in flight, with up to 511 entries: the 1,024 first epochs of 64 servers took 206 ms. |

The revision is a counter in the head. etcd's own revision grows with each renewal of the leader key,
so a rolled-back etcd would soon overtake the number that the servers remember. For the same reason
a new leader raises the counter only after some server has answered.

Every manager polls every server, instead of forwarding requests to the leader. That triples the
heartbeats, but managers need no connections to each other, a new leader starts with a full view,
and any manager can announce an unlink or answer `status`.

## What failed

- A change that lost the race for the head key was queued again with the new revision already
  written into it. That number equalled the winner's, so it passed as based on the winner's entry
  and replaced it: R4. The first unit test with two stores found it.
- Two concurrent drains each checked that enough failure domains remain, and both committed (6 of
  2,000 simulator seeds). A change of mode is now conditional on all server records.
- "Backfill is blocked" was taken as loss, although it also holds across a broken link and stayed
  set during the pass that ended it. The report now names the sources that did not answer.
