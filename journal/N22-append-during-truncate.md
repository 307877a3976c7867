# N22: a truncate left a hole before an append

Found by an independent test of replication.

## Symptom

After a truncate to 0 that took 3 ms, a file with a busy appender started with zeros.

## Cause

An append took the size from a group that the truncate had not reached, and wrote into one that it had. A delay of 50 ms was meant to prevent that, but a client skipped it after its own append, and for overhangs.

## Fix

A primary remembers each truncate until its client reports the end of the call, and the file's appends wait meanwhile. An append or copy that depends on two groups waits for the truncates of the target group, then reads the source again, and is conditional on the target's earlier tombstone. The delay is deleted.

This is not complete. The primary forgets a truncate when it loses the role or the connection, and after 20 s. An append can then still follow a hole.

## Failed attempts

A durable, exclusive marker would close that gap, and passed a model. It was not built: it makes truncates serial, and fails one with `ESTALE` after a stall, which would endanger thousands of ranks that open with `O_TRUNC`.

## Cost

One more message for each group of a truncate. A truncating client that is paused or loses power delays the file's appends by up to 20 s.

## Test

`AppendRaceTest.*PartlyAppliedTruncate`. `AppendRaceTest.KnownFailure*` shows what remains.
