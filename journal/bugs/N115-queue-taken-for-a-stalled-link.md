# N115: a slow server's queue was taken for a stalled link

Found by `Swarm.SmallBalancingRun2`, after a change had made each write request 22 bytes longer. Before that change, seed 5 of 8 failed alike.

## Symptom

Without a fault, the leader excluded a link of the slowest server 5 s after the start of a checkpoint.

## Cause

The first pieces of 1,150 writers were a queue of 5 s at that server. Its last acknowledgements had shown a delay of 1.1 s, and a link
counted as stalled after 4 times the last known delay, although that delay was still growing.

## Fix

If a server's last delay was at least 0.4 s, and none of its links answers, they get the longest timeout, 10 s.

## Failed attempts

A factor of 8 failed again after an unrelated change, with a queue of 8 s.

## Cost

A broken link of a server that is already slow, and has no other active link, takes 10 s to detect.

## Test

`Swarm.SmallBalancingRun2`.
