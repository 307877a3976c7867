# N122: fallocate of other bytes gave a late write ESTALE

Found by an independent test of the fix of N17, which had caused it.

## Symptom

The primary of a write to a new file died. Before the resend, another client extended the file up to the start of that write, which then got `ESTALE`.

## Cause

An extension, a barrier and the removal of an overhang are tombstones up to the largest offset. Each counted as a younger call on all those bytes.

## Fix

Such a tombstone cuts no visible byte, so it inherits the start time of the tombstone that it hides in the index, or counts as very old. Ignoring it would
let a late write bring back data after a younger truncate.

## Failed attempts

The first fix held only for a group's last 1,024 records, as an independent test of it showed. Members now keep the last 512 or more tombstones apart from the
other records. A server that joins later copies them ([N155](N155-estale-after-a-restart.md)). Only after a restart of all members does an extension count from when it was ordered.

## Test

`AppendRaceTest.ExtensionFailsNoLateWriteButHidesNoYoungerTruncate`.

## In 0.6.0

[The log stores](../record-times.md) a tombstone's inherited start, and a tombstone without a known start refuses no write. So an extension fails no write after a restart of all members either.
