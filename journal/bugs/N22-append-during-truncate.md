# N22: a truncate left a hole before an append

Found by an independent test of replication.

## Symptom

After a truncate to 0 that took 3 ms, a file with a busy appender started with zeros.

## Cause

An append took the size from a group that the truncate had not reached, and wrote into one that it had. A delay of 50 ms was meant to prevent that, but a client skipped it after its own append, and for overhangs.

## Fix

A primary remembers each truncate until its client reports the end of the call, and the file's appends wait meanwhile. An append or copy that depends on two groups waits for the truncates of the target group, then reads the source again, and is conditional on the target's earlier tombstone. The delay is deleted.

A primary forgets a truncate when it loses the role or the connection, and after 20 s. The truncate could then succeed, and leave a hole before an append.
Now such an append leaves a record in the group from which it has the size, a barrier if necessary. The appends also wait until the truncate is 1 s old, so that it is
[delayed](N16-delayed-resend.md). It therefore either ends in time, or gets `ESTALE` in that group.

Two other calls could still pass a forgotten truncate, which then succeeded with a hole:

- The copy of an older append's overhang. A barrier would hide that overhang, so its last byte now gets a new record before the copy.
- An untraceable write that may also fill a hole. It committed no barrier, because only versions told holes from data. The primary now looks for the hole itself, and the exception is deleted.

A first attempt that arrived after its own resend, on a connection whose reset was lost, held the appends for another 20 s. Now only a resend renews the entry.

## What remains

A truncate that fails has cut some groups and not others, so the file has holes before later appends, and a concurrent record can lose a piece. The removed bytes
cannot return, and another client that completed the truncate would cut writes that started after the failure (P5). Only an atomic commit across groups would avoid it.

## Failed attempts

A durable, exclusive marker would close that gap, and passed a model. It was not built: it makes truncates serial, and fails one with `ESTALE` after a stall, which would endanger thousands of ranks that open with `O_TRUNC`.

Holding the appends until the truncate's own timeout lets a paused truncate succeed. But after a client had lost power in a truncate, an append timed out (`AppendMixTest`).

## Cost

One more message for each group of a truncate. A truncating client that is paused or loses power delays the file's appends by up to 20 s, and one that is killed by 1 s.
An append that starts exactly at a stripe's start usually takes one more commit.

## Test

`AppendRaceTest.*PartlyAppliedTruncate`, `TruncateLeavesNoHole*`, `TruncateFails*`, `DuplicateOf*` and `TruncateThatIsPaused*`. `KnownFailureFailedTruncate*` shows what remains.
