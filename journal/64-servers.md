# The data path on 64 separate servers

## The question

Do the gains over 0.4.0 hold on 64 separate servers, and what limits a checkpoint there?

One machine cannot answer it. With 4 servers, lists are 1.2 to 1.9 times as fast as on 0.4.0, but 64 server processes on 32 cores gained nothing:
their time went to wakeups and page faults, which sharing the cores causes too. The health rules have also met only equal processes, never unequal hosts with a real round trip.

The smallest cluster that answers it has the 64 servers of the target cluster, since the pieces for each group shrink with the number of servers, and 64 clients, which saturate them with 4,000 ranks.

## The first run

Virtual machines: 64 servers with 4 cores in 8 racks, 64 clients with 2, and 3 managers, for 10 minutes. Their speeds were 69 to 167% of the median, and some lost over half of their CPU time to other guests.
The network is a software tunnel on the same cores, and takes 70% of a server's CPU time. The new code is bc53ce82 with four bug fixes. 0.4.0 ran once, between the new code's first two runs. No call failed, and no restore found a wrong byte.

| Whole run; mid-run as the servers counted it, MiB/s | 0.4.0 | New |
|---|--:|--:|
| 120 GB in lists of 178 | 5,513; 7,768 | 5,922, 6,039, 6,491; 7,655-7,904 |
| Its restore | 5,649; 7,814 | 5,756; 8,474 |
| 60 GB in single records | 3,022; 4,677 | 3,615, 3,663; 5,510 |
| Its restore, in single records | 3,800; 5,893 | 3,973; 6,691 |
| 160 GB in lists; one server loses 20% of its packets from about 10 s on | | 5,978; 6,958 |
| 160 GB in lists; a rack is cut off after about 10 s | | 5,244; 4,534 |
| Its restore, without that rack | | 5,743; 7,271 |
| Bare messages with equal shares | | 4,623 |

| A server's cost of a record: CPU time of ldfs; packets | 0.4.0 | New |
|---|--:|--:|
| Checkpoint in lists | 255 µs; 6.4 | 258-268 µs; 5.9-6.2 |
| Restore in lists | 159 µs; 3.3 | 192 µs; 4.4 |
| Checkpoint in single records | 433 µs; 12.3 | 350-359 µs; 9.2 |

**The gains do not hold in lists.** What it showed:

- With 1,024 groups, the 178 interleaved records of one call lie in 178 groups, so a request for each group merges nothing. The gain on 4 servers came from their 64 groups.
- The whole-run gain of 1.07 in lists comes from the opens: the first second has 1,400 to 2,200 MiB/s instead of 211.
- A checkpoint ends with about 3 s at a third of the rate on all servers, and all clients end together. So one queue is still long, although the balancer has moved 450 to 1,170 groups. The job recorded too little to name it.
- A restore's last client, which had half of its CPU time, takes twice as long as the median one. Copying for the returned roles moved 5 to 10 GB meanwhile.
- After the rack's loss the rate was halved for 10 s, and 8 GB were copied. By reading, the substituted groups that lost their complete member wait for that copy. The whole run took 1.16 times that of the lossy one; 8/7 is 1.14.

## The second question

[At full size](where-the-time-goes.md), the rate fell by half as the control of slow servers started to copy. Do the changes against that, and the batches of neighbouring ranks, work on real hosts whose disks end 70% full?
The simulator has only a guess of their stalls, and one machine shares its cores among all servers. 64 servers with 500 GB fill their disks as far as the full-size run, for less than a third of its cost.

## The second run

The same kind of hosts, but quieter (5 to 7% of their CPU time was stolen), and managers with 8 cores. "New" is 457462e2 with the change that copies nothing for a short stall. One run each; no call failed, and no byte was wrong.

| 500 GB in lists of 178 | 6ecddd6c | New |
|---|--:|--:|
| Time; the limit from bare messages is 39.8 s | 61.8 s | 61.4 s |
| Evictions; copied during the run | 1; 2.8 GB | 0; 0 |
| Mean request | 81 KB | 129 KB |
| A server's packets; CPU time in ldfs, for each record | 5.4; 211 µs | 4.8; 179 µs |
| From 90% of the clients to the last | 1.8 s | 0.2 s |

**The cost fell, but the time did not.** These hosts did not set off the copying, so the run shows only that the change does no harm. The servers' cores were 53% busy, and three quarters of that was the tunnel, which does not use all four.

| The new code | Whole run; mid-run, MiB/s | A server's packets for each record |
|---|--:|--:|
| 334 GB in lists of 887 | 8,198; 8,946 | 4.8 |
| 60 GB in single records | 4,274; 5,744 | 6.0 (9.2 in the first run) |
| The restore of the 500 GB | 9,984; 16,533 | 1.8 (4.4) |
| The restore in single records | 5,204; 8,963 | 2.9 |

Longer lists give the ranks more slack against a briefly slow server, and gained 12% mid-run. The restore's median client took 27 s and its last 48 s, with 93% of its cores' time used or stolen.

## The release against 0.4.0

Commit 0365048a and 0.4.0 ran alternately on 131 of the machines of [the second full-size run](where-the-time-goes.md#after-the-speed-work), in 8 racks. Other guests took 11 to 19% of the servers' CPU time, and over half on some. No call failed. Every run, in MiB/s:

| | 0.4.0 | 0.5.0 | Ratio of the medians | Aim |
|---|--:|--:|--:|--:|
| 100 GB in lists of 178, whole run | 5,502; 5,220; 5,327 | 3,399; 5,872; 5,165 | 0.97 | 1.3 |
| From 25 to 75% of the bytes | 8,474; 7,346; 7,425 | 4,746; 7,283; 6,831 | 0.92 | |
| 40 GB in single records, whole run | 2,212; 2,345; 2,377 | 2,355; 2,775; 2,554 | 1.09 | 1.7 |
| From 25 to 75% of the bytes | 4,745; 5,140; 3,693 | 5,617; 6,201; 6,465 | 1.31 | |
| A server's packets for each record: in lists | 6.2; 7.0; 6.6 | 5.5; 5.1; 5.2 | 0.79 | |
| In single records | 16.4; 14.8; 17.8 | 6.8; 6.6; 6.9 | 0.41 | |
| Half of the clients have opened the file, s: lists | 3.5; 6.0; 5.4 | 2.1; 2.1; 2.4 | 0.39 | |

**Both aims are missed.** In lists the servers were idle for 40 to 54% of the time, and the ranks waited for whichever of them had lost its cores. The worst run had a disk stall and an eviction. Three runs on such hosts do not tell
whether the lower mid-run rate is a loss; the run with a lossy server, directly afterwards, had 9,038. In single records, the median client of the last run ended after 7.2 s and the last after 14.9 s: a slow client's ranks set the time.

| 0.5.0 with a fault at the peak, in lists; one run each | Whole run; mid-run | Longest call, s |
|---|--:|--:|
| 110 GB; one server loses 20% of its packets from about 4 s on, and is evicted | 6,372; 9,038 | 9.0 |
| 130 GB; a rack is cut off and loses power at about 8 s | 5,994; 6,489 | 11.8 |
| Its restore without that rack, with no wrong byte | 6,380; 16,862 | 8.0 |

The longest calls without a fault took 10.2 to 23.1 s. The rack's loss lowered the rate by about a quarter for 5 s.
