# N28: an append that got EFBIG had changed the file

Found by an independent test of replication.

## Symptom

A long append near the largest size stored its first records and then failed.

## Cause

The limit was checked for each record, not for the call.

## Fix

The check covers all remaining records. If another call extends the file meanwhile, the error is `EIO`, which promises nothing about the bytes.

## Failed attempts

None.

## Cost

None.

## Test

`AppendRaceTest.AppendThatGetsEfbigChangesNothing`.
