# N23: a killed process's append stayed partial

Found by an independent test of replication.

## Symptom

An appender died between its two pieces, and the file was then extended. The second piece never appeared.

## Cause

The extension's tombstone hid the overhang.

## Fix

`extend` first moves any overhang. A truncate queries the size first, and afterwards moves the overhangs below its size. A truncate that fails or finds the cluster full can still leave a partial record, and so can a positional write to a later stripe of the same group.

## Failed attempts

None.

## Cost

A size query and a read for each truncate to more than one stripe.

## Test

`AppendRaceTest.*KeepsTheRecordOfADeadWriterWhole`. `AppendRaceTest.KnownFailureWriteFarPastTheEnd*` shows what remains.
