# N574, N575: a dead caller's delayed request replaced a later change

**Found by.** An independent test of access control, with a proxy that delayed one request.

**Symptom.** A killed job's `rename` of its checkpoint directory arrived after the next job had reopened a file in it, and published the half-written checkpoint (N574).
A killed client's `chmod 666` replaced a later `chmod 600` (N575). Links, creates, extended attributes, times and quotas had the same gap.

**Cause.** Only removals and renames had a condition, and only on the versions of their own entries. The deadline of [N158](N158-change-after-its-timeout.md) does nothing for a caller that dies early.

**Fix.** Each change carries a reading of the manager's clock from before it was sent. The leader remembers, for each name, inode and subtree, when the calls that changed it started.
It refuses an attempt that was sent before such a start, and only a live caller repeats it. [The rule](../../docs/internals/managers.md#delayed-requests) depends on no delay, and on no closed connection.

**Options that were not built.**

| Option | Why not |
|---|---|
| A limit on the request's age | A later call within that limit is still replaced, and a queue longer than the limit refuses everything. |
| A confirmation by the caller | The confirmation can be delayed like the request. |
| The revisions of the keys as the condition | N simultaneous `chmod` calls would need N rounds. Start times do not grow with retries, so two rounds suffice. Removed names and subtrees have no revision. |
| Extrapolating an earlier reading | It saves a round trip, but makes the rule depend on the rates of the client's clock. |

**Cost.** One more round trip for each rename, link and change of a quota, and for a client's first create in each second. Two more if a create's reading precedes a change of its path, as after a `mkdir` of its directory,
or the start of a new leader. The leader reads the ancestors of each changed inode, and keeps about 17 bytes for each recent subject. The throughput of creates was not measured again.

**Limit.** As for writes, a late request still takes effect where no later call has changed anything. A lookup is no change, so the request can also land between the lookup and the open of a later call.

**Tests.** `DelayedChangeTest` delays 18 kinds of call past a death, a timeout and a change of the leader. `ContendedChangeTest` shows that slow and simultaneous callers finish. `ChangeOrderTest`.
