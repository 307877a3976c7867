# N23: a killed process's append stayed partial

Found by an independent test of replication.

## Symptom

An appender died between its two pieces, and the file was then extended. The second piece never appeared.

## Cause

The extension's tombstone hid the overhang.

## Fix

`extend` first moves any overhang. A truncate queries the size first, and afterwards moves the overhangs below its size.
A positional write to a later stripe of the same group hides the overhang too. The primary refuses it once, its client moves the overhang, and resends.

## What remains

The record stays partial if that truncate dies too, or finds the cluster full. Moving the overhang first was [tried and undone](N236-overhang-after-a-failed-truncate.md).
After a write, it stays partial if the next group is full or unavailable, or if the primary has not loaded the overhang's index page.

A tester suspected that [N120](N120-overhang-over-later-write.md) also followed a timeout or a delayed append. Its fix covers both (`AppendRaceTest.*Replaces*Write*`).

## Failed attempts

The first version moved the overhang only after the write had hidden it, so the death of that client left the record partial. It also missed uncommitted records, as an independent test showed.

## Cost

A size query and a read for each truncate to more than one stripe.

## Test

`AppendRaceTest.*KeepsTheRecord*`. `KnownFailureDeadTruncateLeaves*` shows what remains.
