# A mount that keeps up with a node's ranks

## Problem

One thread did everything for 128 ranks, at 38 µs for each 47,008-byte record: 0.25 of the traffic model. More connections
were ruled out, since every server already has one from each node.

## Options

| Design | Result |
|---|---|
| A client for each loop | Not built. A session belongs to its connections, so it multiplies them. |
| A loop for each set of servers | Not built. A piece would change loops in a failover, with its write id. |
| Threads that take turns under one lock | Not built. It needs a second kind of event loop. |
| **All state on one loop; the kernel's requests, sockets, checksums, copies and replies on others** | Chosen. The ordering rules stay single-threaded, and the simulator runs the same handovers. |

Closing a connection waits for its loop, so payloads stay borrowed. Below 8 concurrent pieces everything returns to the main loop,
because a handover adds two wakeups.

## Measurements

Idle 32-core AMD EPYC, 2 servers on tmpfs, 3 GiB from 128 ranks and back to 100; three runs, MiB/s. The model gave 3,527 to 4,705.
"Plain" is 0.75 GiB of extending writes without the preload library. Each of the last five rows differs from "8 loops" alone.

| Variant | Checkpoint | Restore | Plain | Main loop, µs a record |
|---|--:|--:|--:|--:|
| Release 0.1.0 | 977-1,107 | 1,234-1,422 | 459-534 | 38; 31; 56 |
| Sharded servers, 1 loop | 990-1,110 | 1,153-1,366 | 724-845 | 41; 33; 50 |
| 8 loops | 1,337-1,443 | 2,033-2,152 | 921-1,148 | 23; 15; 20 |
| Requests read on the main loop | 1,319-1,489 | 2,150-2,214 | 676-1,175 | 26; 17; 32 |
| Checksums and copies on the main loop | 1,367-1,439 | 2,023-2,078 | 975-1,159 | 23; 20; 20 |
| Replies on the main loop | 1,418-1,466 | 1,886-1,896 | 1,011-1,141 | 27; 22; 28 |
| Reno instead of BBR | 1,382-1,493 | 2,125-2,164 | 827-1,109 | 23; 15; 21 |
| The cached size never raised | 1,331-1,488 | 2,067-2,138 | 659-716 | 21; 15; 23 |

We had expected the mount to remain the limit, and its main loop to need 8 µs. With 8 loops it is 70% busy, and one thread
of each server is at 85 to 93%: 128 clients with their own connections reach 2,760. So the variants hardly differ.

One extending writer fell from 95-104 to 79-88 MiB/s. Raising the cached size after each write costs that: without it, 97-107.

## The server's side of one connection

The busy server thread owned the mount's connection and a shard. A server with enough cores now has two loops without a shard,
which its first clients get. The host took the cores away during two of three runs, so this is one run of each variant; the model
gave 2,876 and 3,581 next to them. The last five rows each differ from the second.

| Variant | Checkpoint | Restore | Plain |
|---|--:|--:|--:|
| Before | 1,485 | 2,131 | 1,124 |
| Loops without a shard | 1,883 | 2,144 | 710 |
| Reading 32 KiB of a connection at a time, not 256 KiB (kept) | 1,877 | 2,203 | 1,241 |
| Checksums of writes on the main loop | 2,017 | 2,157 | 1,335 |
| The same with one loop for copies and replies, not three | 2,052 | 1,924 | 1,287 |
| Checksums of writes and reading of requests on the main loop | 2,083 | 2,329 | 1,071 |
| Two loops for copies and replies (kept) | 2,144 | 2,248 | 1,126 |

No thread is saturated now, and 128 synchronous ranks are limited by the wakeups in each call. 128 separate clients wrote
2,571 against 2,729, so the new loops may cost them a little. A file without readers now has its cached size raised on the main
loop, which saves two wakeups; one writer's 82 to 99 MiB/s against 88 does not show a gain.

A last series of the kept design against release 0.1.0 also ran on a contended host, where the model gave 1,921 to 2,625. The
checkpoint gave 916 to 1,864 against 842 to 941, the restore 1,039 to 1,401 against 1,131 to 1,196, and the plain mount 752 to
833 against 390 to 426. So the gain shrinks or vanishes when the loops wait for cores, and the ratios on an idle host are not settled.

## Opening one file from many ranks

| Change | Why |
|---|---|
| Lookups for `O_CREAT` are answered from the last result, and `OPEN` verifies the name | The kernel holds the directory's lock, so 62 ranks asked a manager and every server one after another. An entry timeout would have made `stat` stale too. |
| Equal lookups, opens and time updates share the next request | The running one may miss a change that preceded the caller. |
| With more than 8 primaries, connections open on the first writes | Opening made 256,000 connections. Doing so only for unmodified files fails, because early ranks close before late ones open. |

They were measured only together:

| Open, write one record, close | Release 0.1.0 | Now |
|---|--:|--:|
| `sendmsg` calls of a mount with 62 ranks and 12 servers (one run) | 1,193 | 265 |
| 2,000 ranks on 32 mounts and 32 servers, separate machines (not alternating) | 2.5-2.8 s | 0.35-0.39 s |
| The same with 64 servers on one machine | 1.57-1.71 s | 0.48-1.00 s |
| 4,000 clients and 64 servers on one machine | 3.02-3.04 s | 1.48-1.72 s |

In the last row the manager's process is busy throughout, at 0.4 ms for each client.

## Another attempt at 128 ranks on one mount

The targets are 0.5 and 0.6 of the model, which gave 4,600 to 4,900 once warm. A record costs the mount about 86 µs: 20 on the main loop, 9 to
read the request, 34 in the socket and 23 for the checksum and the reply. About a third of that is wakeups. No thread is over 87% busy.

An idle machine, 4 GiB, two runs in MiB/s; the host took the cores away during a third. Changes to the loops apply to the servers too.

| Variant | Checkpoint | Restore |
|---|--:|--:|
| Release 0.2.0 (three runs) | 1,829-1,894 | 2,324-2,431 |
| Unchanged | 1,808; 1,881 | 2,337; 2,368 |
| The cached size never raised | 1,843; 1,881 | 2,369; 2,431 |
| Checksums and copies on the main loop | 1,824; 1,936 | 2,016; 2,150 |
| The same, and requests read there | 2,064; 2,136 | 2,019; 2,149 |
| Reading 64 KiB of a connection at a time | 1,852; 1,910 | 2,335; 2,443 |
| 9 loops, 8 callbacks for each wakeup | 1,808; 1,847 | 2,462; 2,445 |
| An outbox is sent at 4 callbacks, not at the end of the iteration | 1,909; 2,002 | 2,418; 2,496 |
| Polling for 50 µs before a loop blocks | 2,021; 2,093 | 2,607; 2,630 |
| Polling for 200 µs, 9 loops, outboxes and wakeups of 4, the size never raised | 2,439; 2,463 | 3,253; 3,303 |

I had expected the size notification to matter; it does not. Only the last row reaches the targets. None was kept. With other programs
on the cores, that polling lost 15% and 33% against the same variant without it (medians of five noisy runs), and a compute node's cores are
never free. Early outboxes would split the servers' batches of replies, which was not measured on a network.

[mount-handovers.md](mount-handovers.md) continues this.

[experiments/mount-polling.patch](experiments/mount-polling.patch) has the switches of the polling variants.
