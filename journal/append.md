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
