# The fault driver

## Problem

Real processes must pass the history check through thousands of faults on one machine, and a pass
must mean something.

## Partitions

On loopback all nodes share one address, so a packet filter cannot tell who opened a connection. A
proxy can, but it accepts connections for a dead server and so hides the fastest failure signal.
Each node therefore has its own network namespace behind one router with nftables rules. Half of
the trials add a proxy before each server, for what a filter cannot do: deliver bytes after their
sender has died. A trial also has its own PID namespace, so it cannot leak a process.

## Planted bugs

The first driver drew independent faults, three at a time. Clients were blocked so much that they
made about 200 calls a second, against 2,500 without faults. The second waited for progress before
each fault, and passed 672 faults. Five bugs were then planted in a copy of the code. The table
counts the trials of 48 faults that caught each, on a heavily loaded machine.

| Planted bug | Second driver | Added because of it | Afterwards |
|---|---|---|---|
| The primary ignores the fence | 1 of 2 (late write) | | not repeated |
| Backfill drops tombstones | 1 of 2 (resurrected data) | | not repeated |
| A resend is applied twice | 0 of 2 | Repeatedly discard replies and close the connections. One discard at the end of a hold still caught 0 of 2. | 2 of 2 (not linearizable) |
| Reads are not confirmed | 0 of 2 | Cut off a server together with three client hosts, and put four hosts on one contended file. | 4 of 8 (stale read, resurrected data) |
| One restarted member's seal suffices | 0 of 2 | Kill all servers, and restart first one whose disk is rolled back. | 1 of 2 (the scrub failed) |

Each missed bug needs three or four conditions at once, which independent draws rarely combine. A
new mechanism in the protocol needs its own compound fault, and a planted bug to prove it.

## A real failure

One of the first twelve trials ended with a group reported as lost and reads returning `EIO`, after
one rolled-back disk and two overlapping crashes. The simulator had just found a cause that fits:
an epoch whose records came from two copies was never marked complete. It has not recurred since
that fix.
