# N20: a BBR connection stayed slow after packet loss

Found by an independent check of histories.

## Symptom

Disjoint lists timed out 12 s after a period of packet loss had ended.

## Cause

BBR takes heavy loss for a policer, and keeps a rate of about 130 kbit/s for 15 s or more.

## Fix

A connecting socket that has BBR switches to CUBIC, or to Reno if the process may not select CUBIC. Other algorithms stay.

## Failed attempts

Selecting it at the creation of the socket changed nothing in the original case: a route's `congctl` replaces the choice during `connect`. It is now selected after `connect`.

Replacing BBR on accepted sockets too made a long read from two servers over 50 Mbit/s time out (3 of 3 runs; 0 of 2 with BBR). The cause was not found,
so accepted sockets keep the host's algorithm, and replies may still be slow after loss.

## Cost

Throughput may differ on hosts whose default is BBR. It was not measured.

## Test

`TcpNetworkTest.ConnectingSocketDoesNotUseBbr` and, for accepted sockets, `TcpNetworkTest.KnownFailure*`, on a host whose default is BBR.
They check the algorithm, not the rate after loss.
