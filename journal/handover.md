# Planned moves, and when a piece is late

**Problem.** Release 0.2.0 ran every move of a primary as a failover. Each redirected piece was late, and failed with
`ESTALE` if it overlapped a younger call. With 24 overlapping clients on four real servers, a drain, a `SIGTERM` and an
added server failed 11, 5 and 13 writes in three runs of 12 s. With the rules below they fail none.

## The rule

An epoch change is a *handover* if the old primary seals its epoch, and a *failover* otherwise. A piece is late if it
lost an attempt, lost its connection to the server that now answers it, or if its group failed over during its call.

| Option | Verdict |
|---|---|
| No redirection makes a piece late (`eb8f961`) | A write that waited for a paused primary replaces a younger one. |
| The former primary answers `MOVED` if the fence is not older than the last failover | The first design. A failover of an hour ago would make an idle client late, and a server that has exited answers nothing. |
| The primary that reports the conflict adds the time since the last failover | Chosen. One refusal suffices, and the client makes the same comparison of ages as for records. |

`tests/models/handover.pml` has two calls, tickets, tails and lost attempts. It holds for two epochs (5 million states,
6 s) and for three (56 million, 85 s), and each of four changed rules violates it. It was written right after the code,
not before. It made one invariant precise: an abandoned attempt with a ticket from before the failure may still replace a
younger call, but only one that started before that failure.

### Storing `failover_epoch`

The first version did not store it, to keep the format of etcd: a loaded entry said that its current epoch was a failover,
which errs towards `ESTALE`. The wrong guess was that servers get their entries from the leader. Followers answer
registrations and push maps too, and three of 9,000 simulator seeds failed for that. Placement format 2 stores it.
Groups of format 1, and those from recovery journals, still get the cautious value, but the same on every manager.

### What else made pieces late without a failure

| Cause | Change |
|---|---|
| A refusal for lack of memory, or for a wrong checksum | No answered attempt makes a piece late. |
| After `SIGTERM`, the exit resets connections that have an attempt in flight | The server sends a close reason, 50 ms before it exits. |
| A slow client read that close reason together with a refusal, or after the restart | Neither counts as a lost attempt or connection. |
| A stale route to a stopped server counted as a lost connection | Only the connection to the answering primary counts, unless the piece has gone elsewhere since. |
| A probe's single packets pass a congested link's queue, so a slow connection was replaced | The probe has 4 KiB. The slow-network scenario went from 0 to 12 of 12 seeds by this alone. |
| A probe from an earlier wait replaced a connection that had answered since | Any received byte discards it. |
| Time before a request counted as silence, when a group moved to or from that server | Only unanswered time counts. |
| A former primary was abandoned after 1 s of silence, which a queue reached in 2 of 24 seeds | It is abandoned when another of its groups fails over, or after 5 s. |
| A new primary had seen no conflict yet, so a wrong suspicion failed it over | The epoch change passes that state on. |

A silent server whose writers overlap is still replaced only once it is down. Without that, a pause of 200 ms is a
failover, and a failover must fail the writes that younger ones have passed.

## The cost under deep queues

Four simulated servers with receive queues of 250 ms, three seeds each. A group is sealed for about one pass through such a
queue, because the tail and the batched requests wait in it too.

| End index | Added server: mean time sealed; p99 of writes | Drain: the same |
|---|--:|--:|
| The longest sealed log (kept) | 224-229 ms; 562-575 ms | 353-382 ms; 883-936 ms |
| The shortest log of a running member | 184-215 ms; 562-573 ms | 259-295 ms; 1,220-1,326 ms |

The shortest log leaves a sixth of the tail to copy, but each discarded record then passes the queues again.
[experiments/shortest-tail.patch](experiments/shortest-tail.patch) has it. A plan that leaves out an overloaded primary's
tail still does: that primary is sealed first, while its backups keep working.

## Ages of copied records

A backfill or tail copy set the age of all of a group's copied records to zero, so an interrupted overwrite of the last
checkpoint failed. The sealed servers now report bounds of the form "all versions below V are at least this old", and every
member of the next epoch gets them. Ages in the pages of a backfill would have missed a restarted server with nothing to
copy. The bounds are an exponential histogram: an age is understated by at most a fifth, however often it is passed on.

The reproduction found a second cause. A resend failed if its fence was older than any expired write id, which is true of
every idle client an hour after a checkpoint. The conflict now has the age of the last expired record, and the piece fails
only if that may be its own. Appends keep the old rule.

What remains: if all members of a group restart, nobody knows the ages, and a resend with a stale fence fails.

## Checking

A replaced younger write is linearizable, so the checker needs more than the calls.

- The simulator derives from the network which pieces were resent after a failover. With the bug of `eb8f961` put back,
  3 of 800 seeds fail.
- `ldfs check verify --max-delay` reports a write that a younger one passed by more than that time at both ends. With
  the bug put back, pauses of 0.6 s on a real cluster gave violations in both of two runs, and none in three runs without it.
- `--no-failures`, and about a tenth of the simulator's seeds, allow no `ESTALE` at all.
