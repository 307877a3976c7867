# N121: the second piece of a record replaced a younger write

Found by an independent test of the fixes of N16 and N21. The latter had caused it.

## Symptom

A client was paused during a write that crossed a stripe. Another client wrote into its second stripe and read that back. 3 s later the first resumed, and replaced it.

## Cause

The second piece waits for the first one's reply. It then took the newest fence, and counted its delay from its own first transmission.

## Fix

It keeps the fence of the call's start, and counts from the first transmission of the call.

## Failed attempts

None was built. Counting from the call's start for all pieces would make a long overwrite send each payload twice, since its fences could not advance.

## Cost

The second piece of an overwrite meets a conflict slightly more often.

## Test

`DelayedPieceTest.SecondPieceOfAPausedRecordReplacesNoYoungerWrite`.
