# N123: a truncate into the last possible stripe returned EINVAL

Found by an independent test of the fix of N23, which had caused it.

## Symptom

`ftruncate` to 100 bytes below the largest size took effect, and failed.

## Cause

Afterwards it asked for an overhang whose range would end past the largest size.

## Fix

It skips the offsets that no append can reach.

## Test

`AppendRaceTest.TruncateIntoTheLastStripeSucceeds`.
