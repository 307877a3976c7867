# Silent servers, broken links and TCP backoff

**Problem.** A paused server held all writers for 1.1 s and a broken link between servers for 2.1 s. A client
that could not reach one server failed after 60 s. After a partition, sockets waited up to 10 s for their
next retransmission, which the simulator hid by delivering at once.

## A client without a link

| Option | Verdict |
|---|---|
| The client reports the server, and the manager moves its primaries | One client's fault, or lie, would change placement for 4,000. Two clients could exclude both members. |
| A server forwards single requests | Sessions, capabilities and tickets belong to a connection, so each would need a second form. |
| A server relays the bytes of a whole connection | Chosen. To both ends it is a slower network, so no rule changes. |

A shorter keepalive timeout would also escape the backoff, but would resend to every server that is merely
slow. The client instead opens a second connection, and switches only if that answers first.

## Suspicion after 125 ms

Silence alone is common on a loaded machine. So a request must be waiting, no peer may have had an
acknowledgement, and few other servers may be late. A wrong suspicion still cost 80 epoch changes in 0.6 s on 16
saturated servers, more than the 200 ms pause that caused it. It therefore doubles the timeout for as long as
pauses recur: 40 simulated pauses cause one failover.

## Longest write

Real runs are saturated, on 16 or 32 separate servers, where a healthy run's longest write is 0.4 to 0.6 s.

| Fault | Simulator's bound | First version | Final |
|---|--:|--:|--:|
| Paused, and resumed | 0.3 s | 1.4 s | 0.69 s |
| Cut off, and back | 0.3 s | 1.6 s | 0.65 s |
| Link between servers | 0.7 s | 2.2 s | 1.02 s |
| Link to a client | 0.7 s | | 0.79 s |

Detection took 140 to 180 ms. The failover of a saturated server took another 230 ms, in round trips through
full queues.

## What failed

- The seal preferred the primary that the balancer had chosen, even if that was the paused server, and so
  waited until it was down. No simulated test had both a balancing step and a pause of that server.
- The retry of a broken link sealed the group and then waited 2 s for the tail copy. A new member now shows
  first that it reaches the others.
- A slow server's links looked broken. A stall must now be four times the server's own latency.
- A server that failed an epoch change by exiting stayed avoided for 5 s after its restart. A restart of all
  servers then made spares copy up to all stored data.
- Heartbeats every 20 ms took a sixth of the manager's core for 32 servers, so their rate is capped.
- The new oscillation check found that a recovered target table listed all members of a moving group as
  targets. The group then gained and dropped one every 100 ms, until the table was balanced 2 s later.

## `ESTALE` without a failure

Every resend makes a piece late, and a late piece fails if it overlaps a younger call. Once primaries moved
in a healthy cluster, concurrent overlapping writers therefore failed.

| Option | Verdict |
|---|---|
| A live server's redirection does not make a piece late | Built (`eb8f961`) and reverted. After a pause of 0.5 s, the redirected write replaced a younger one that the new primary had acknowledged. That is linearizable, so no checker objected, but it is a retry that brings back older data, which P3 and W7 forbid. The wrong guess was that only a long silence is a failover. |
| Groups with recent conflicts do not move | A client resets its connection to a former primary, which makes the pieces of all groups there late. |
| Servers with recent conflicts keep all their primaries | Chosen. No ordering rule changes. |

Overlapping writers now wait for a slow server, and so does every job that shares it with them. What
remains is the first overlap on a server in 5 s, if it coincides with a move or an eviction: it gets `ESTALE`.

**Open:** `SlowServerFailsNoOverlappingWrite` fails if the network is the bottleneck, with a queue of 0.5 s. Clients
replaced 4,869 connections, no write finished for 6 s, and the eviction then gave `ESTALE`. A client switches
whenever a keepalive is outstanding, even if the old connection has answered meanwhile. With that forbidden, a
write timed out instead, perhaps because its tickets expire in the queue. That change is not in the product;
[experiments/keep-answering-connection.patch](experiments/keep-answering-connection.patch) has it.

## Linear retransmission timeouts

A server with a capped network had 661 retransmission timeouts, and a healthy one 29. With
`TCP_THIN_LINEAR_TIMEOUTS` the longest write was 1.09, 1.57 and 2.26 s, against 1.20 to 2.02 s in six runs without.
It is not used.
