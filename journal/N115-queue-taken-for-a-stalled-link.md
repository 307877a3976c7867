# N115: a slow server's queue was taken for a stalled link

Found by `Swarm.SmallBalancingRun2`, after a change had made each write request 22 bytes longer. Before that change, seed 5 of 8 failed alike.

## Symptom

Without a fault, the leader excluded a link of the slowest server 5 s after the start of a checkpoint.

## Cause

The first pieces of 1,150 writers were a queue of 5 s at that server. Its last acknowledgements had shown a delay of 1.1 s, and a link
counted as stalled after 4 times the last known delay, although that delay was still growing.

## Fix

While none of a server's links answers, the factor is 8. The limit of 10 s stays.

## Cost

A broken link of a server that is already slow, and has no other active link, takes up to twice as long to detect.

## Test

`Swarm.SmallBalancingRun2`.
