# Only the leader changes the namespace

## Problem

Any manager executed any change, although all commits contend for one key, and each then had to ask the leader for a flush. That needed a limit on conflicts, eight blocks of inode
numbers, and a message that reported unlinks to the leader. The [namespace journal](namespace-journal.md) has one writer, and a manager's record of recent changes of modification
times is complete only if it makes them all.

## Options

| Option | Result |
|---|---|
| A follower redirects the client | Rejected: a client whose link to the leader is broken could change nothing, and 0.4.0 survives that. |
| A follower sends its transaction to the leader | Rejected: two managers still execute, so the conflicts stay, and the journal gains nothing. |
| **A follower forwards the request, with the client's identity and session** | Built. A change on a follower already needed the leader for its flush, and an open for its lease. |

Lookups and opens for reading stay on every manager, so they need no leader.

Three details keep the old promises:

- The leader makes one attempt, and the follower does the waiting. Otherwise the leader would apply the deferred `chmod` of a client that has died meanwhile.
- A deadline refers to one manager's clock. The follower reads the leader's clock on the same connection, and converts the bounds. That costs a round trip for changes of attributes.
- After a lost connection the follower marks the request as a resend, and sends it to the next leader. The client sees only the delay, as it did for a flush.

## What did not follow

The plan was to delete etcd's waiter keys, all conflict retries and `CopyFlusher` too.

- **Waiter keys** stay. A follower still writes to take over from a leader that reaches fewer servers, and to register a server. A leader that commits back to back would starve it.
  The keys also reveal a member that has skipped commits.
- **A failed comparison** is still retried, because a new leader's cache is old, two leaders can overlap, and leases have their own batcher. Only the limit is gone: a former leader
  stops at its next round of the election.
- **`CopyFlusher`** stays for server modes, revocations and status, which must work on any manager, and for a change whose leader is replaced before the flush.
