# N19: thousands of simultaneous truncates caused failovers

Found by an independent test of replication.

## Symptom

Of 4,000 calls of `ftruncate` on one file, nearly all got `ESTALE`, after up to 118 failovers.

## Cause

Equal truncates conflicted, so each took a ticket in each group. Each operation scanned all tickets, each pass retried all waiters, and the event loop missed heartbeats.

## Fix

A truncate that repeats the last one and cuts nothing needs no ticket, and ignores the tickets of equal truncates. Tickets are indexed by number, write id and target, and waiters are kept in ticket order.

## Failed attempts

None was built. Answering without a record would let a dead writer's delayed piece extend the file.

## Cost

None known.

## Test

`DelayedPieceTest.EqualTruncatesDoNotConflict` and `RepeatedTruncateStopsThePieceOfADeadWriter`.
