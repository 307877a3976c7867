# N26: appends timed out on a healthy or recovered cluster

Found by independent tests of replication and of histories.

## Symptom

One appender of whole stripes blocked all others. After an outage of 5 s, appends slept until their timeout.

## Cause

An append waited until a size at a stripe boundary was unchanged for 50 ms. The wait for an overhang and the pacing were multiples of durations that included the outage.

## Fix

The fix of N22 deletes the first wait. A step counts for at most 100 ms in the other two.

## Failed attempts

None.

## Cost

None known.

## Test

`AppendRaceTest.AppenderOfWholeStripesDoesNotBlockOthers` and `OutageDoesNotLengthenTheWaitForAnOverhang`.
