# N120: a truncate copied a dead appender's record over a later write

Found by an independent test of the fix of N23, which had caused it.

## Symptom

An appender was killed between its two pieces. Another process wrote at the end of the file, read its bytes back, and called `ftruncate` with a larger size. The bytes then held the dead record's tail.

## Cause

The primary reduced the copy of an overhang to holes only if the range had a record above the copy's fence. That fence was the truncate's tombstone, which is newer than the data below its size.

## Fix

The primary looks for holes unless the group's data ends at or before the start of the copy.

## Cost

One read on the primary for a copy after an extension.

## Test

`AppendRaceTest.TruncateCopiesTheOverhangOfADeadWriterOverNoLaterWrite`.
