# N24: a long read never ended while another client appended

Found by three independent tests, of replication, of histories and under stress.

## Symptom

A read of 256 MiB of unchanged bytes timed out beside one appender.

## Cause

Any new tombstone restarted the whole read, and each removal of an overhang is one.

## Fix

Pieces without holes are kept. A hole counts if its own reply's size covers it, or a size query between two replies with the same tombstone. Only other pieces are read again.

## Failed attempts

None.

## Cost

A read with a hole past its group's size always needs a size query.

## Test

`ReadTest.NewerTombstoneKeepsThePiecesWithoutHoles`.
