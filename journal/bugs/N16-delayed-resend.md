# N16: a delayed resend replaced a younger acknowledged write

Found by an independent test of replication.

## Symptom

A client was paused during a write that had met a conflict. Another client wrote the same bytes and read them back. 5 s later the first resumed, and its resend replaced them.

## Cause

Only a piece that had lost an attempt compared the ages of calls. Any other piece used each new ticket, however old its call was.

## Fix

A piece is delayed from 500 ms after its first transmission. It then gets `ESTALE` if a conflicting call is known to be younger, or follows its first conflict and is not provably older.

The same mistake elsewhere: the store lists only the highest version for a truncate, and the age of that one call hid younger calls below it. A truncate now uses the time at which that record was ordered.
A reserved resend takes its start time from its reservation, or the calls that had waited for it would take it for a younger one.

## Failed attempts

The first version had a fixed margin of 100 ms for the resolution of ages. `OvertakenAttemptKeepsItsConnection` then still replaced the younger write. The conflict now has an upper bound of its own (`max_age`), which is exact for recent records.

The second version used only the piece's own requests for that comparison. An independent test of the fix put the client behind a standing queue of 1.5 s, where all of them are slow,
and a resend replaced a write after 4 s. The client now also bounds the server's clock from its earlier fence queries (`ServerClock`).

## Cost

Overtaken writers get `ESTALE` without any failure: under saturation, or when a server pauses for over 0.5 s. Load tests that allowed no `ESTALE` now allow it for a call that was delayed and overtaken; see also [N106](N106-needless-estale.md).
Two windows remain: the first second after a transmission, and a write that precedes the first conflict and was ordered within the error of the ages (see also [N121](N121-second-piece-of-a-paused-record.md)). Without synchronized clocks, the second cannot be told from a sole writer after `O_TRUNC`.

## Test

`PlantedBugTest.PausedWriterReplacesAYoungerWrite`, `DelayedPieceTest`, `DelayedWriteTest.OvertakenAttempt*`, and the variants `NO_DELAY_CHECK` and `NEWEST_FENCE` of `handover.pml`.
`DelayedPieceTest.KnownFailure*` shows the first window.
