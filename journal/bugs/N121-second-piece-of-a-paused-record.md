# N121: the second piece of a record replaced a younger write

Found by an independent test of the fixes of N16 and N21. The latter had caused it.

## Symptom

A client was paused during a write that crossed a stripe. Another client wrote into its second stripe and read that back. 3 s later the first resumed, and replaced it.

## Cause

The second piece waits for the first one's reply. It then took the newest fence, and counted its delay from its own first transmission.

## Fix

It keeps the fence of the call's start, and counts from that start. So does a truncate that first queries the size of all groups.
A delayed piece gives the benefit of the doubt only to a record whose call started at most 0.5 s after its own transmission.

## Failed attempts

The first fix counted from the first piece's transmission. An independent test of it let that piece wait for an unavailable group, and found the same in truncates.
It also restarted a server, whose loose bounds on the younger record's age then left the comparison open, and the record was replaced after 13 s.

Counting from the call's start for all pieces would make a long overwrite send each payload twice, since its fences could not advance.
[A later fix](N16-pause-in-the-fence-query.md) solved that.

## Cost

The second piece of an overwrite meets a conflict slightly more often.

## Test

`DelayedPieceTest.SecondPieceOfAPausedRecordReplacesNoYoungerWrite`, `SecondPieceCountsTheWaitOfTheFirstForItsPrimary`, `TruncateThatWaitsForItsSizeQueryCutsNoYoungerWrite`, and
`WriteTest.DelayedPieceReplacesNoRecordThatMayBeSecondsYounger`.
