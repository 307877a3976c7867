# Throughput on separate machines, and the default payload route

**Problem.** The goals are 0.85 of iperf3's bound, and 0.9 of the throughput per server from 4 to 64
servers. The results were 0.29 to 0.70, and 0.72. [release-figures.md](release-figures.md#release-010-on-separate-machines) has the tables.

## The bottleneck

The machines' network is a tunnel in user space. On a 2-core server under load it took about 75% of a
core, and ldfs 30%. A record costs the servers about 8 packets, of which three carry its payload; the
others are replies, commit notices and TCP acknowledgements. iperf3 sends almost only full packets.

The machines also differ. iperf3 gave 206 to 557 MiB/s among 8 servers, and 104 to 426 among 128. With
equal shares and synchronous writers, the slowest sets the rate. Against that bound the median stayed at
0.66 to 0.78 from 4 to 128 servers, so the runs show no cost in ldfs that grows with the cluster, apart
from connection setup. This does not explain everything: one set of 8 machines reached 0.95 of that bound
and another 0.37, at 1.6 times the CPU time per record on the median server, and with the same code.

## What was tried

8 servers with 4 cores and about 500 writers; MiB/s. The rows are from different sets of machines, so
compare only within a row.

| Change | Without | With | Result |
|---|---|---|---|
| The `direct` route | 788, 848, 853 | 893, 957, 894 | Kept as an option |
| No commit notices at all, as a bound on delaying them | 397, 456, 361 | 358, 421, 401 | No gain |
| One server loop iteration every 2 ms, to merge small messages | 397, 456, 361 | 378, 409, 371 | No gain |
| CUBIC instead of BBR | 652, 758 | 729 | No gain |
| 256 KiB stripes | | | No gain in a single run |

I had expected the commit notices to matter, since a replication link carried 1.4 small segments for each
record. Removing them cut a tenth of the inbound segments and no time. Both experiments were two lines
behind an environment variable, and were not committed.

Shares in proportion to each server's speed would approach the total bound here. They were not built: a
site buys equal servers, speed-weighted shares fill the disks unevenly, and these machines' speeds changed
within a minute. Evicting a much slower server does part of that job. On 64 servers the three runs gave
2,819, 3,320 and 3,651 MiB/s, with an eviction starting in the first and another in the second.

## The default route

| Setting | `forward` | `direct` |
|---|---|---|
| One machine, 4 servers, six alternating pairs | 1,275 (1,179-1,351) | 1,159 (1,035-1,292) |
| 8 servers with 2 cores | 459 | 491, 497 |
| 8 servers with 4 cores | 848 (788-853) | 894 (893-957) |
| 64 servers with 2 cores, 133 one-core clients | 1,541 | 1,296 |
| 4, 16, 64 and 128 servers with 4 cores | 289, 983, 3,320, 4,929 | 257, 960, 3,046, 4,295 |

`direct` moves a third fewer bytes through the servers, but the same number of packets, and doubles the
clients' traffic. It won only on 8 servers. `forward` stays the default: it won elsewhere, and it needs
neither a copy in the client nor staging memory in the backup.

## The run on 1,000 machines failed

It gave no usable figure, and the fault was in the driver. The phases started at fixed times, but
distributing the programs took 25 s longer than in the rehearsal on 200 machines. So hosts ran different
phases at once, and one deleted the file while others were writing it. The run was not repeated.

The driver now has a barrier before each phase. It was rehearsed on 20 and 193 machines, and then ran
on 500 with the full 64 servers and 4,000 processes. The overwrite under faults used its own 20 GB file,
not the 125 GB one, because the checker must have recorded every write to a file. Ranks are not
synchronized between its rounds, so they do overlap, which allows `ESTALE`.
