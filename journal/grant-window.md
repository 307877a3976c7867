# The grant window under 32,000 ranks

**Problem.** The first grant scheduler passed its unit tests, which had one queue with a fixed latency. In
the simulator, 500 clients with 32,000 ranks then submitted 32,000 small pieces to each of 4 servers.

| Limit of the servers | Unanswered writes on one server | Total time | Another job's longest write |
|---|--:|--:|--:|
| Disk, 4 MiB/s | 22,800, the cap of 96 MiB | 4.2 s | 1.7 s |
| Network, 5 MiB/s | Nearly all, and then resends | 20 s | 19 s |

There were two causes.

1. A granted piece stopped counting after 25 ms in transit, so that a late client would not idle the
   server. But a queue in the server's own network looks the same, and then grants ran at one window in
   25 ms, whatever the server took.
2. The window's time was three times the latency of pieces that "found no queue". Such a piece shares its
   group commit with the whole window that follows it, and waits in its backup's queue. So the window
   measured itself, and grew to the cap.

## What was tried

| Change | Result |
|---|---|
| Count pieces in transit as a queue too | The window fell to 500 pieces, where pieces again found no queue, and grew back to 7,000. Total 10 s. |
| Base latency as a minimum that rises by at most half of the window's time | A disk with 300 ms of latency stayed 5% busy: the rise stopped as soon as the window left its minimum. |
| The base latency takes the measured minimum, but only at the smallest window | Fixed cause 2. One stall of the disk raised it, so it now needs four measurements. |
| A grant expires when a later one overtakes it, or when nothing arrives | Fixed cause 1: 3.5 s, and 2,900 unanswered writes. Replication must count as an arrival, or its bursts look like silence. |
| 100 ms and at least 4 MiB, since transit now counts in full | Clients that are all 150 ms late kept the server 82% busy: silences released just enough grants to keep the window above its minimum. |
| An idle server takes an arriving piece's transit time as its base latency | Over 95%. |

A server below 40 MB/s is always at the smallest window, and settles at twice that window's latency: up to
400 ms at 29 MB/s. Only a probe could tell it from a server with a long latency.

With the 4 MiB/s disk the last version was no better than the first (13 to 18 s): the disk's own stalls of
a second caused failovers. The test uses 12 MiB/s together with the network's limit.

## Batches for a former primary

With 47,008-byte records, 300 clients and 4 equal servers at 100 MiB/s, the balancer moved some roles. A
client that waits for a grant polls no routes, so each then sent its whole batch to the former primary. That
server's network carried only refused bytes for seconds, its measured capacity fell from 134 to 17 MiB/s, and
the balancer moved more. A grant now names the last map that took a role from the server, and a client with
older routes updates them first, which costs one round trip. By itself this shortened the run from 8.1 to
7.5 s, and one with 100 clients at 50 MiB/s from 8.6 to 6.7 s. The limit of both is about 5.4 s.
