# N25: long appends and sparse reads timed out despite progress

Found by four independent tests.

## Symptom

`ETIMEDOUT` on a healthy cluster, once the whole call had lasted for one timeout.

## Cause

An append had one deadline for all records. A piece that was read again kept its first deadline.

## Fix

Each record has its own deadline, and so has each step of a read that is longer than its window.

## Failed attempts

None.

## Cost

None known.

## Test

`AppendRaceTest.TimeoutAppliesToEachRecord`, `ReadTest.PieceOfALongCallIsReadAgainWithANewTimeout`.
