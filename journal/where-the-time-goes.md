# Where the time of a 2 TB checkpoint goes

## The question

At full size, how far are the checkpoint and its restore from the hardware's limit, and do the machines compute, send, or wait? What happens with the target's 65,536 ranks?

One machine cannot hold 2 TB twice, and its processes share their cores, so it shows neither waits nor a long tail. [The run on 64 servers](64-servers.md) wrote only 120 GB, and recorded too little to explain its tail.

An available machine has a disk of 32 GiB, so the 4 TB need about 190 servers with their reserves. The run uses the 235 servers and 217 clients of the only earlier 2 TB run, so that the two are comparable.
The target's 20 TB do not fit on the largest available cluster.

## The method

`bench/run_cluster_job.py` [samples every host](../docs/internals/benchmarks.md#a-whole-cluster) twice a second. Servers are virtual machines with 4 cores and 25.6 GB of free disk; clients and managers have 2 cores.
Their network is a software tunnel on the same cores. Their speeds were 66 to 184% of the median, and other guests took up to 68% of a host's CPU time, changing within seconds. Single disks stalled for seconds.

**The limit** is the time in which the same hosts move the bytes with no file system. `traffic_model` sends messages of 1 MiB to all servers in equal shares, and each server forwards to its least loaded partner. It stores nothing.
It ran for 5 s, just before the checkpoint. For the restore it ran without forwarding, and in the direction of a write.

## Before the speed work

Commit 6ecddd6c with the new measurements; 4,000 ranks write and 3,000 read, in lists of 178 records of 47,008 bytes. One run, with no injected fault. No call failed, and no byte was wrong.
The checkpoint reached the job's time limit after 1.85 TB, so the restore read the 1.14 TB before the first gap, after `SIGKILL` of all servers and managers.

| | Checkpoint of 1.85 TB | Restore of 1.14 TB |
|---|--:|--:|
| Time | **162.2 s** | **79.6 s** |
| The limit (its rate) | 70.9 s (24,910 MiB/s) | 30.1 s (36,003 MiB/s) |
| Time over the limit | 2.29 | 2.64 |
| Clients' opens: half; 90%; last | 6.0; 6.3; 6.8 s | 0.9; 1.0; 1.4 s |
| Servers' work | 148.7; 149.9; 155.2 s | 46.9; 47.4; 50.4 s |
| Clients' writes or reads | 160.2; 161.8; 162.0 s | 43.3; 46.7; 79.6 s |
| Clients' closes | 160.9; 162.0; 162.2 s | 43.3; 46.7; 79.6 s |
| One call: median; p99 | 1.9; 15.6 s | 0.53; 7.4 s |
| One request inside a server: median; p99 | up to 25; 1,000 ms | up to 10; 250 ms |
| Servers' cores: computing in ldfs | 5% | 6% |
| Sending: system calls and network | 33% | 31% |
| Waiting for the disk (which was in use) | 2% (40%) | 0% (26%) |
| Taken by other guests | 15% | 15% |
| Waiting, with requests queued in clients; with none | 4%; 40% | 9%; 38% |
| Clients' cores: computing in the ranks and the mount | 3% | 6% |
| Sending | 18% | 36% |
| Taken by other guests | 10% | 14% |
| Waiting for the servers | 68% | 44% |
| Why the last ones were last | All waited for a few groups, in which nothing was served for 10 s | Slower machines: the last three lost 43 to 48% of their CPU time |

**The machines mostly waited, and for each other.** The ranks had 33 GB in their calls, but only about 1 GB was queued or in service. A call returns with its last record, and has records on most servers.
One call of each rank is 1.5 s of a server's work. So the one to three servers that were slowest at that moment set everybody's rate, and they changed every few seconds.

The control of slow servers more than doubles the rate, but then works against itself:

| The same hosts | Mid-run MiB/s in the first 45 s | Epoch changes | Copied during the run |
|---|--:|--:|--:|
| No moves and no evictions | 7,258 | 0 | 0 |
| 0.4.0, for 55 s | 16,194 | 3,870 | 26 GB |
| 6ecddd6c, for 162 s | about 16,500; 9,500 from 70 s on | 11,000 | 337 GB |

It evicted 44 servers and excluded 283 links, none of which was broken. The copying grew from nothing to 7 GB/s. So 0.4.0 is as slow on these hosts: its 76 s came from quieter ones.

**65,536 ranks** (305 on each client, one call each) wrote only 2,800 MiB/s, and the job ended them after 70 s. The leader's log shows no backlog on the servers. That is 680 opens a second, as in the run with 4,000 ranks, in which the leader's
two cores were 94% used by 34,000 packets a second. The kernel runs a node's `O_CREAT` lookups one at a time, so each rank also waits for the round trips of those before it.

So the order of work is: no copying and no blocked groups during a checkpoint; fewer packets at the leader; then fewer packets for each record.

## The question after the speed work

Does the full-size checkpoint still copy and stall, now that evictions under load copy nothing? [64 quieter servers](64-servers.md#the-second-run) did not set that off, with or without the change. Does a leader with 8 cores serve 65,536 real ranks?
The first 131 of the same machines then compare the release with 0.4.0 on 64 servers, which saves a second start.

## After the speed work

Commit 0365048a, on new machines of the same kinds, with 8 cores for each manager. One run, with no injected fault. No call failed, and no byte was wrong. The checkpoint again reached the job's time limit, now 200 s, and the restore read the part before its first gap.

| | Checkpoint of 1.89 TB | Restore of 1.37 TB |
|---|--:|--:|
| Time | **206.0 s** | **77.8 s** |
| The limit (its rate) | 62.3 s (28,940 MiB/s) | 33.4 s (39,202 MiB/s) |
| Time over the limit | 3.31 | 2.33 |
| Clients' opens: half; 90%; last | 1.2; 1.7; 5.0 s | 1.6; 1.9; 2.4 s |
| Servers' work | 199.0; 199.5; 202.6 s | 61.1; 61.4; 63.1 s |
| Clients' writes or reads | 202.7; 204.3; 205.8 s | 57.8; 61.7; 77.8 s |
| Clients' closes | 202.8; 204.4; 206.0 s | 57.8; 61.8; 77.8 s |
| One call: median; p99 | 2.2; 17.2 s | 0.76; 4.0 s |
| One request inside a server: median; p99 | up to 25; 1,000 ms | up to 10; 250 ms |
| Servers' cores: computing in ldfs | 3% | 3% |
| Sending: system calls and network | 23% | 21% |
| Waiting for the disk (which was in use) | 1% (23%) | 0% (15%) |
| Taken by other guests | 15% | 15% |
| Waiting, with requests queued in clients; with none | 4%; 55% | 3%; 57% |
| Clients' cores: computing in the ranks and the mount | 2% | 4% |
| Sending | 13% | 26% |
| Taken by other guests | 10% | 12% |
| Waiting for the servers | 75% | 58% |
| Why the last ones were last | All waited for the same slow servers, and ended within 3 s of the median | Slower machines: the last three lost 42 to 57% of their CPU time |

**Each record got cheaper, and the checkpoint did not get faster.**

| | Before | After |
|---|--:|--:|
| A server's packets; CPU time in ldfs, for each written record | 8.9; 454 µs | 6.4; 294 µs |
| For each restored record | 6.5; 280 µs | 3.5; 164 µs |
| Copied during the checkpoint | 337 GB | 78 GB |
| Evictions; link exclusions | 44; 283 | 104; 442 |
| Groups away from their targets at the end, of 3,760 | 754 | 1,728 |
| 65,536 ranks with one call each, MiB/s | 2,800 | about 6,900 |

The 65,536 ranks had written 231 of 274 GB after 35 s. The job's time limit then ended those of 71 clients, so that run has no table and no restore.

The two runs had different hosts, so their times do not compare the code. To check the [new control rules](stalling-disks.md), the same hosts ran once more, with managers that lacked them:

| The same hosts | Written after 130 s | Copied | Evictions |
|---|--:|--:|--:|
| The new rules | 1,488 GB | 47 GB in 130 s | 104 in 206 s |
| The earlier rules | 1,388 GB | 202 GB in 138 s | 48 in 138 s |

One run each cannot show a gain of 7%, but it shows no loss, so the rules stay. **My guess that the copying caused the slowdown was wrong:** without it the rate still fell from 17,000 to 5,000 MiB/s.

## What stands in the way

The rate falls as the hosts' stalls become more frequent and as groups lose their freedom to move:

1. Two stalled disks were evicted in the first 30 s, and 72 afterwards. The virtual disks slow down once they have taken several GB. The limit above stores nothing and ran for 5 s, so it overstates what these hosts can sustain, by an unknown amount.
2. A substitution leaves a group with one complete member, which must stay its primary. When that server slows down in turn, its load cannot leave it. At 170 s, one server with 65% of its CPU time stolen held a backlog of 100 MB for 25 s, while the cluster wrote 3 to 6 GB/s.
   By the end, 46% of the groups were away from their targets, and the rate was below that of the earlier hosts with no control at all. Copying restores that freedom, but is paid for by the same slow servers.
3. A call of 178 records waits for its slowest server, so one such server stops all ranks within 1.5 s.

The remedy for 2 is a primary that takes new writes without having the group's old bytes: it would need only their index, for the conflict rule, and would fetch bytes from the holders when they are read.
[The choice between two backups](backup-choice.md) needs the same. It changes the epoch change, reads, scrub and repair, and is not built.
Against 3, a program can pass longer lists, which a rank refills in any order: lists of 887 records [gained 12% on 64 servers](64-servers.md#the-second-run).

On quieter hosts the aim is met: [500 GB on 64 servers](64-servers.md#the-second-run) took 1.54 times the limit, at a flat rate. There the tunnel's CPU time for each packet is the bound.
