# N18: tickets expired in a busy network's queue

Found by three independent tests, of replication, of histories and under stress.

## Symptom

Ranks that opened with `O_TRUNC` and then saturated their link timed out after dozens of conflicts. So did a sole overwriter behind a queue of 0.7 s.

## Cause

A piece's fence never advanced, so a conflict needed a round trip within the 500 ms of a ticket. Each expiry resent the payload without a grant, which kept the queue full.

## Fix

A delayed piece raises its fence over the records that it may replace, and then needs no ticket. Comparisons carry no payload, and such resends wait for grants. A piece takes the newest fence at its first transmission, so only a call's first window conflicts.

## Failed attempts

None was built. Longer tickets would bring back N16. Retaining payloads across tickets was planned, and proved unnecessary once later pieces had fresh fences.

## Cost

Up to two more round trips for a delayed piece. A piece of the first window may be sent up to three times.

## Test

`DelayedPieceTest.SoleWriter*` and `RaisedFenceOfADeadWriterReplacesNoLaterWrite`.
