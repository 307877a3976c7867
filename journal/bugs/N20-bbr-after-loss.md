# N20: a BBR connection stayed slow after packet loss

Found by an independent check of histories.

## Symptom

Disjoint lists timed out 12 s after a period of packet loss had ended. Restores did the same if the replies were lost (3 of 3 runs; none of 3 with the fix).

## Cause

BBR takes heavy loss for a policer, and keeps a rate of about 130 kbit/s for 15 s or more.

## Fix

A connecting or accepted socket that has BBR switches to CUBIC, or to Reno if the process may not select CUBIC. Other algorithms stay.

## Failed attempts

Selecting it at the creation of the socket changed nothing in the original case: a route's `congctl` replaces the choice during `connect`. It is now selected after `connect`.

Replacing BBR on accepted sockets was undone at first, because a long read over 50 Mbit/s then timed out. That was [N242](N242-long-read-behind-its-own-pieces.md).

## Cost

Throughput may differ on hosts whose default is BBR. It was not measured.

## Test

`TcpNetworkTest.*DoesNotUseBbr`, on a host whose default is BBR. They check the algorithm, not the rate after loss.
