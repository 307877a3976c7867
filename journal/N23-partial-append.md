# N23: a killed process's append stayed partial

Found by an independent test of replication.

## Symptom

An appender died between its two pieces, and the file was then extended. The second piece never appeared.

## Cause

The extension's tombstone hid the overhang.

## Fix

`extend` first moves any overhang. So does a truncate, which afterwards also moves that of an append in flight.
A positional write to a later stripe of the same group hides the overhang too. The primary refuses it once, its client moves the overhang, and resends.

## What remains

The record stays partial if that move finds its group full or unavailable, and so does a second one after the call. It also does if the append arrives during
that call, and both clients die, or if the primary has not loaded the overhang's index page. Refusing the call for as long as there is an overhang would close these gaps,
but a truncate must free space on a full cluster, and busy appenders could starve it.

A tester suspected that [N120](N120-overhang-over-later-write.md) also followed a timeout or a delayed append. Its fix covers both (`AppendRaceTest.*Replaces*Write*`).

## Failed attempts

The first version moved the overhang only after the call had hidden it, so the death of that client left the record partial. It also missed uncommitted records, as an independent test showed.

## Cost

A size query and a read for each truncate to more than one stripe.

## Test

`AppendRaceTest.*KeepsTheRecord*`. `KnownFailureTruncateAnd*` shows what remains.
