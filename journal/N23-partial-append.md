# N23: a killed process's append stayed partial

Found by an independent test of replication.

## Symptom

An appender died between its two pieces, and the file was then extended. The second piece never appeared.

## Cause

The extension's tombstone hid the overhang.

## Fix

`extend` first moves any overhang. A truncate queries the size first, and afterwards moves the overhangs below its size.
A positional write to a later stripe of the same group hides the overhang too. Its reply now says so, and its client moves the overhang.

The record stays partial if that second call also dies, loses that reply or finds the cluster full. The primary also misses an overhang on an
index page that is not loaded. At first it missed uncommitted ones too, as an independent test showed. Refusing the write until the overhang is moved would close these gaps, but let a dead appender and another group's outage fail it.

A tester suspected that [N120](N120-overhang-over-later-write.md) also followed a timeout or a delayed append. Its fix covers both (`AppendRaceTest.*Replaces*Write*`).

## Failed attempts

None.

## Cost

A size query and a read for each truncate to more than one stripe.

## Test

`AppendRaceTest.*KeepsTheRecordOfADeadWriterWhole`. `KnownFailureSecondDeadWriter*` shows what remains.
