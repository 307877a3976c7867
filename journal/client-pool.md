# A client for each busy loop of a mount

## Problem

All logic of a node's records ran on one loop, and other loops took only sockets, checksums and replies ([client-io-loops.md](client-io-loops.md)).
That loop took 0.45 s/GiB with lists of 47,008-byte records and 0.86 with 4,700 bytes, so more cores could not help. The profile was flat.

## Decision

Each I/O thread has a whole `Client`, with its own session and connections. The main loop keeps the kernel's requests, the lease, the locks and the cached sizes, and hands over whole transfers.
To the servers the threads are separate nodes, so no ordering rule changes. The relays of sockets and checksums are deleted.

The earlier objection was that this multiplies connections. So `ThreadDemand` adds threads only while the loops are over 70% busy, and a node that waits for its servers keeps one session and has no handover.

- **A long call** must be able to use threads that start during it, since a checkpoint can be one call. Its start is recorded on the main client and copied: times and fences hold for any session, request numbers do not.
  A list that overlaps itself keeps one session, which knows its own pieces.
- **A new client needs a manager** for its routes. It is prepared in the background, and until then the transfer runs elsewhere.
- **Wrong guess:** that each client could learn a file's stripe bound for itself. With two threads forced on all mount tests, three long writes waited for a paused home group that the mount no longer needed. The mount now passes the end of its successful writes.
- **Locked files and appends** stay on the main loop.

## Figures

A virtual machine with 32 AMD EPYC cores that ran nothing else; 2 servers, the modelled device, loopback. Cells are MiB/s of three alternating runs, and then the mount's median CPU seconds for each GiB.
Lists have 32 ranks and 8 MiB, and single records 128 ranks. "Before" is 893f738, whose mount has the paths of 0.4.0. The other rows also have group requests, direct receives and the servers' changes of that time, so only their differences belong to the threads.

| Checkpoint | Lists | Lists of 4,700 bytes | Single records |
|---|--:|--:|--:|
| Before | 1,124, 1,139, 1,112; 1.06 | 885, 851, 925; 1.59 | 1,241, 1,140, 1,217; 1.91 |
| The queue, no I/O thread | 2,669, 2,580, 2,694; 0.28 | 1,677, 1,854, 1,771; 0.39 | 1,005, 1,102, 1,079; 0.93 |
| 2 threads | | | 1,428, 1,378, 1,504; 1.55 |
| 4 threads | | | 1,539, 1,512, 1,547; 2.08 |
| **Threads by load** | 3,452, 3,158, 3,357; 0.35 | 2,136, 2,173, 1,899; 0.45 | 1,540, 1,470, 1,413; 2.51 |
| The same, replies sent by the main loop | | | 1,165, 1,138, 1,222; 2.23 |

| Other cases | Before | Threads by load |
|---|--:|--:|
| Restore, lists | 2,189, 2,511, 2,295 | 5,864, 5,270, 5,006 |
| Restore, lists of 4,700 bytes | 1,019, 1,433, 1,364 | 1,832, 2,148, 2,419 |
| Restore, single records | 2,172, 1,951, 2,082 | 2,302, 2,257, 2,473 |
| 16 servers, checkpoint in lists | 2,000, 1,747, 1,948 | 2,981, 3,120, 3,034 |
| 16 servers, single records | 1,195, 1,212, 1,135 | 1,408, 1,320, 1,353 |
| One rank, single records | 92, 84, 80 | 75, 76, 82 |

Checkpoints in lists gain 3.0 times, and 2.4 with small records; their restores 2.3 and 1.6. Single records gain 1.2 and 1.1 times, against a target of 2, and the mount takes a third more CPU time for them:
a record has three handovers, and wakeups are a third of the profile. One rank may have lost 10%; the ranges overlap. Beyond four threads, single records gain nothing.

With 8 cores for the clients, the roofline's CPU time over that of the mount and its ranks was 0.41, 0.52, 0.62, 0.63, 0.65 and 0.59 for lists, in the contended series below. The target is 0.6.

Afterwards the work of one iteration went to one thread, up to 768 KiB, instead of each transfer to the least loaded. That was not timed by itself, and the main loop's 0.55 s/GiB did not fall.

## Not kept: I/O threads that read the kernel's requests

The main loop spends 23 µs on a single record just to hand it over and back. In [experiments/direct-transfers.patch](experiments/direct-transfers.patch), which applies to 784cbc3c, the I/O threads read `/dev/fuse` and answer short calls
themselves, under a permit that any request which can change the file's state revokes. With two threads forced, it passed the mount's and the preload library's tests, except for the three above. The host took the cores away for 12 to 64 s of each run.

| Single records; the main loop's s/GiB | Without | With |
|---|--:|--:|
| Checkpoint | 1,036, 1,021, 1,066; 0.58 | 923, 1,329, 1,286; 0.22 |
| Restore | 2,021, 2,056, 2,173; 0.38 | 1,447, 1,736, 1,936; 0.05 |

It relieves the main loop, but restores were slower, and the mount's total CPU time did not fall. Probably each request then wakes an idle thread, so that nothing is batched. In the same series, 128 separate clients on 16 cores wrote only 989 to 1,686,
so the servers limit single records as much as the mount does. Try it again once they take less than today's 4.5 s/GiB.

[early-replies.md](early-replies.md) continues this. It chooses the thread by the piece's server in a large cluster, and shares the fences.
