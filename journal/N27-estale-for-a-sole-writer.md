# N27: ESTALE for a sole writer after a restart (open)

Found by independent tests of replication and of histories.

## Symptom

A client overwrites bytes that another client wrote after its open. All servers restart during the call, which gets `ESTALE`.
Overlapping writers also get it when a server that relays their connection stops.

## Cause

The ages of records are in memory only, so after the restart the older write is not provably older. The end of a tunnel counts as a lost connection.

## Attempts

None was built. Stored wall-clock times would let a clock step bring back older data. Fences that servers push would reach a C API client only
during its next call, and would fill its socket until then.

## Test

`tests/system/test_sole_writer.py`, an expected failure.
