# N23: a killed process's append stayed partial

Found by an independent test of replication.

## Symptom

An appender died between its two pieces, and the file was then extended. The second piece never appeared.

## Cause

The extension's tombstone hid the overhang.

## Fix

`extend` first moves any overhang. A truncate queries the size, and copies the part of any overhang below its own size, so its death leaves no hole. Those records lie outside the range that it cuts,
and cannot conflict with it. After its tombstones it moves the overhang of any concurrent append.
A positional write to a later stripe of the same group hides the overhang too. The primary refuses it once, its client moves the overhang, and resends.

## What remains

The record stays partial if the truncate finds the cluster full, or if the append follows its size query and both clients die. For that race, the primary would have to refuse the tombstone until
the overhang is copied. But a copy waits for the truncates that its target has applied, which include that one. Moving and removing the whole overhang first was [tried and undone](N236-overhang-after-a-failed-truncate.md).
After a write, it stays partial if the next group is full or unavailable, or if the primary has not loaded the overhang's index page.

An independent test suggested that [N120](N120-overhang-over-later-write.md) also followed a timeout or a delayed append. Its fix covers both (`AppendRaceTest.*Replaces*Write*`).

## Failed attempts

The first version moved the overhang only after the write had hidden it, so the death of that client left the record partial. It also missed uncommitted records, as an independent test showed.

A truncate used to remove the overhang after its tombstones. An independent test showed that this failed the equal truncates of slower ranks with `ESTALE`, and far more often
once they had a copy to wait for. A truncate now leaves the hidden bytes, which take less than one stripe.

## Cost

A size query and a read for each truncate to more than one stripe. One that keeps an overhang takes a few more round trips; if the next group is full, it takes 1.04 s instead of 0.53 s, and counts as delayed.

## Test

`AppendRaceTest.*KeepsTheRecord*`, `DeadTruncateInside*` and `DelayedTruncateDoesNotConflict*`. `KnownFailureDeadTruncateLeaves*` shows what remains.
