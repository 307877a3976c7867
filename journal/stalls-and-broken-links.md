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

Every resend made a piece late, and a late piece fails if it overlaps a younger call. Once primaries moved
in a healthy cluster, concurrent overlapping writers therefore failed. P1 to P8 rest on fences, tickets
and the applied table; lateness only decides whether a retry may win against a concurrent call.

| Option | Verdict |
|---|---|
| A redirection never makes a piece late | A server that resumes after a long pause redirects too, and the old write would then replace a newer one. |
| Only a redirection after 2 s of silence does | Chosen, but not enough: the client reset a silent or slow former primary within 100 ms, so no redirection arrived. |
| Groups with recent conflicts do not move | A reset for one group makes the pieces of all groups on that connection late. The busiest groups could never leave a slow server. |
| Always wait 2 s for the former primary | Undoes the fast failover for checkpoints, which never conflict. |
| Wait for a live one, and for a silent one only after a recent conflict | Chosen. Overlapping writers wait 2 s for a server that has really failed, as they did before the fast failover. |
| Resend at once, keep the old attempt open, and await its answer only on a conflict | Would also cover a session's first conflict. Not built: the old connection may still be reading the caller's buffer. |

What remains is a session's first conflict in a minute, if it falls into a silence of over 125 ms. A server also
counted as silent from the moment at which a keepalive was sent; it now gets 50 ms to answer.
