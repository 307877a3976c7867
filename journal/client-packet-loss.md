# A client's link that loses packets

**Problem.** When all clients' links to one server lost 6 or 18% of their packets, a checkpoint took 1.3 to 1.8 times its ideal, the more the busier the host. Logs of 16 real mounts showed three causes.

| Cause | Evidence | Change |
|---|---|---|
| Such a link is slow, but seldom silent | At 6%, a mount counted a stall every 2 to 9 s. | A grant states how long the server held its request. If the rest of its round trip exceeds 200 ms, that is a stall too. |
| Found loss only let a tunnel race the next silence | The old connection or a new direct one mostly answered first. Some mounts never switched. | The tunnel replaces the connection when it answers. |
| Healthy links stalled too | A keepalive counted as unanswered in the check that sent it, so each wait for a backup was a stall, and the lossy host did not stand out. | A stall needs a keepalive of an earlier check. |

A switch without a race needs a test that a pause of either host does not fool. So the series of 64 timed requests gave way to the leader's race of keepalives, on 4 connections.
The detector is now one for each client, with a count for each host, so a host with 8 disks gets one test.

| Option | Result |
|---|---|
| TCP's retransmission counters | Rejected by reading, as [before](health-rules.md): a hot server's drop-tail queue looks the same. |
| The leader evicts a server that many clients tunnel to | Rejected by reading. It does nothing for one client's link, costs more than the relays do, and its probe between servers would readmit the server. |
| A test that fails to connect allows one race | At 45 and 67% loss, single packets still arrived and ended each race: one mount needed 5 s. The tunnel now wins if the test is still unconnected when it answers. [N205](bugs/N205-lossy-client-link.md) later replaced this rule by a tunnel in the race. |
| 24 large requests end a tunnel | At 6% most mounts returned to the lossy link within 6 s. Linux repairs the loss of one of two packets without a timeout, so 64 small requests now follow. |
| 8 large and 64 small ones | The simulator, where any first loss costs only a round trip, then left the tunnel every second or two. |

**A wrong guess.** The first runs of the new rules took 3.1 times the ideal, twice as long as the old ones. The host's scheduler gave all 200 processes of the cluster the share of one.

Old and new ran alternately on an otherwise idle machine, six clusters at once. The severities were new. The first old run was slow in all scenarios, with 1.30 for a healthy checkpoint.

| Loss | Checkpoint before | After | Restore before | After |
|---|---|---|---|---|
| 8% | 1.51, 1.11, 1.03 | 1.10, 1.06, 1.03 | 1.11, 1.09, 1.08 | 1.19, 1.08, 1.05 |
| 22% | 1.79, 1.44, 1.16 | 1.09, 1.06, 1.14 | 1.08, 1.06, 1.33 | 1.11, 1.08, 1.19 |
| 58% | 1.53, 1.13, 1.10 | 1.09, 1.17, 1.11 | 1.06, 1.13, 1.14 | 1.13, 1.16, 1.16 |

The restores did not gain. A relay also sends its own share, and 16 mounts that each pick one of 15 relays put two or three tunnels on some. The balancer then moves roles off those, up to 82 in these runs.
