# Failure detection and eviction

Eviction for slowness and the 2 s stall timeout were later replaced: see
[slow-servers.md](slow-servers.md) and [stalls-and-broken-links.md](stalls-and-broken-links.md).

**Problem.** One failed server stops every synchronous writer, so detection adds directly to the
checkpoint. Yet a saturated cluster must not fail over. The figures from real processes are rough:
other jobs kept the 32-core machine at a load of 70 to 240.

Silence is counted in the manager's own heartbeat intervals, so its pause counts as one. The limit
of 10 doubles when many servers are silent or one has answered late. When a silent server answers
again, the other silent ones get one more timeout, since the manager may have been the one cut off.

Longest write of a 2 GiB checkpoint (256 writers, 4 servers, one disk; two runs, no failed write):

| No fault | `SIGKILL` | `SIGTERM` | `SIGSTOP` |
|---|---|---|---|
| 146, 64 ms | 185, 107 ms | 136, 167 ms | 1,216, 1,152 ms |

64 servers with 4,000 writers, whose longest write took over 3 s, had no false failover in eight
checkpoints of about 10 s.

## What failed

- **Three syncs in a row.** On those 64 saturated servers, the 32 groups of a killed one took
  1,764 ms to change: seal, prepare and etcd each waited for the shared disk. The seal before a
  writable epoch now skips its sync, since all new members sync the tail. Two later runs took 1,596
  and 319 ms at a load of 240, so the gain is not measured: one sync of three, by construction.
- **Heartbeats waited for a sync** after each epoch change, so a busy disk could have turned one
  failover into many. Found by reading. They wait 50 ms, and else mark the group as unsynced.
- **Readmitting a hung disk** sealed its groups, then waited 5 s for its prepare (longest simulated
  write: 5,170 ms). A voluntary change now probes the new member's disk before it seals, which
  leaves the 2 s of the first detection.
- **An idle spare with a hung disk** delayed a failover by the same request timeout (5,005 ms
  simulated), since a failover does not probe. Its first attempt now gives a spare the 2 s of a stall.
  With 1 s for every attempt, disks that took 1.2 s made the group read-only. A limit below 2 s gains
  little: groups with an empty tail accept that spare and then wait for its eviction. The cost is a
  second attempt where a healthy spare needs over 2 s.
- **A slow server passed as busy.** To spare a hot server, a window with more than twice the median
  record count did not count as slow. But a disk at a third of its speed gathers all writers in one
  batch and acknowledges them in a burst: 45 records against 14 in one window, at 1,404 ms against
  15 ms. The streak was reset for ever, and throughput stayed at 36%. A test at light load had
  passed. The counts are now summed over the streak: eviction after 5 s, then 88%.

A broken link evicts one of its two servers. Avoiding only that pair would keep 1/N of the
throughput, but needs a second mechanism beside the one for a hung disk. Not built.

## Evicting only when it pays

**Problem.** On separate machines, a healthy saturated cluster of 8 servers with 2,000 writers (p50
100 ms, p99 1.3 s) had a server evicted as slow. Synchronous writers all queue at the slowest server,
however little slower it is. With N servers and one at speed s, the cluster runs at N × s before the
eviction and at N - 1 after it, so the eviction pays only if s < (N - 1) / N.

| Evidence | Result |
|---|---|
| A higher latency ratio alone | Not enough: in the simulator a server with 90% of the network rate reached 20 times the median. |
| Throughput far below its recent peak | No false eviction, but blind to a server that was slow before the leader saw any load. |
| Evict, then compare the throughput | Always right in the end, but each mistake costs two rounds of epoch changes and 4 s without a server. |

The policy combines them. A fall of throughput evicts after 4 s as before. Without one, a ratio of 20
starts a trial. Every eviction is checked. A needless trial at most once a day per server is cheaper
than every checkpoint taking three times as long. Both records and bytes must fall, or a change of the
record size would count. The peak is the minimum of three windows, because the first window of a new
leader holds the totals since the servers started.

Simulated with 8 servers and 128 writers, limited by the disks or by the network:

| One server's speed | Disk | Network |
|---|---|---|
| Falls to 33% | Evicted; over 80% in seconds 7 to 10 | The same |
| 33% from the start | Evicted; throughput more than doubles | The same |
| 90% from the start | Kept | One trial |
| 97% from the start | Kept | Kept |
