# N17: a failed call or fallocate cut an acknowledged append

Found by an independent test of replication.

## Symptom

An append that crossed a stripe kept only its first piece: after an earlier write or truncate had timed out, or beside `posix_fallocate`.

## Cause

The move of an overhang took any data or size in the target group for another appender's copy, and deleted the overhang. `extend` wrote a real zero byte.

## Fix

The copy is always sent, and the primary fills only holes with it. Before a record may cross, its call commits a tombstone that cuts nothing (a barrier) in the target group, so the packets of earlier calls conflict.
`extend` is a conditional tombstone, which the primary refuses if it would hide an overhang. The first append after an extension puts a barrier into the previous stripe's group, so no delayed overhang can overlap it.

## Failed attempts

None was built. Rejected by a model: copies that overwrite (a dead append replaces a later write), and a merge alone (a late write stays inside the record).

## Cost

One more commit for each record that crosses a stripe.

## Test

`AppendRaceTest`.
