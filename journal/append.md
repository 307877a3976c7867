# Appends

## Problem

`model >> run.log` failed. Records from any number of nodes must stay whole, and a reader must never find zeros, also when a
writer dies. The difficulty is a record that crosses the end of a stripe, and so belongs to two groups.

## Options

Compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A sequencer hands out offsets | Writes complete out of order, and a dead writer leaves a hole for good. |
| A lock on the lease | Needs the managers, and a dead writer stops the log for 20 s. |
| A conditional write at the queried size | One success for each commit, and N² attempts for N writers. A crossing record can still tear. |
| The primary chooses the offset; others wait at a stripe's end | A failover or a paused writer outlasts any wait, and tears the record. |
| **The primary chooses the offset and stores the whole record** | Chosen. Any appender can move the overhang, so nobody waits for anybody. |

An append is a size query and one write. A crossing one adds a read, a conditional write and a conditional truncate of one
group. The first draft left the overhang in place. It then cost up to twice the space, and an appender could copy an old
one back during a truncate.

The mover may have only write permission, so the server encrypts and signs the overhang.

## Exactly once

A write's delayed duplicate conflicts with its own record. An append's does not, and the applied table forgets an id once
the client has moved on. So the primary also refuses an append if its session has a later entry, or if entries newer than
its fence have expired. The client repeats a refused append under a new id, so a refusal may rest only on committed state.

## Sequentially written logs

The second piece of a crossing write could commit first, and a follower then read zeros. Ordering every two-piece write
would add a commit to 4.5% of a checkpoint's records. Ordering those that continue the handle's last write would do the same
to block-contiguous checkpoints. So a run must also have started at offset 0 or at a size that the client saw, which
leaves rank 0. Larger calls stay parallel, because ordering them would limit a stream to one stripe for each commit.

## Many appenders

A stripe takes 22 records of 47,008 bytes. All other attempts are refused with their payload, and every appender that saw the
overhang moved it too. The losers backed off and the winners did not, so the same few kept winning. The backoff also
started over whenever an attempt took more than 500 ms.

Three servers and all clients on one loaded machine, 6 s; appends per second, then the longest append:

| Change, cumulative | 200 appenders | 1,000 appenders |
|---|---|---|
| Release 0.2.0 | 502; 2 calls failed after 3 s | 282; 9.1 s, with one append each |
| A client delays its next append by the time that the last ones spent retrying | 1,409; 1.5 s | 290; 9.5 s |
| The retry delay is up to half the call's age, and another writer's overhang is moved only when it is seen twice | 2,119 to 2,442; 1.4 s | 1,040 to 1,338; 9.3 s |
| The retry delay is at most 1/32 of the remaining time | 2,193; 1.1 s | 710, at a higher load; 9.3 s |

8 appenders went from 1,882 to 2,231. The order is still not that of arrival. That needs a queue at one fixed server, since
the last stripe's primary changes 100 times a second, and so another round trip for each append. It was not built.

## Split calls, and the file offset

The kernel sends a `writev` of 300 vectors as two requests, and other nodes' records came between them. Under `ldfs run` an append now goes through shared
memory. On the plain mount, holding the first request's bytes until the last arrives would acknowledge bytes that may never be written. So the mount reads the
whole record from the caller's memory at the first request, appends it, and only compares the later ones.

The file offset needs the record's position, which the reply to a resend lacked. Adding it to the applied table would change the disk format. The primary finds the
record by its version instead, with a binary search of the index.
