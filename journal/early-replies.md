# Early replies, and the servers of a mount's I/O threads

## Problems

1. Single records through one mount had 1.17 and 0.98 times the rate of 0.4.0, for a target of 2. A record went from the main loop to an I/O thread, back, and to a thread again for its reply.
2. Each thread had a connection to each server, which would be 73,000 for each server with 8,192 nodes.
3. Each thread had its own fences. So an overwrite of the node's own write was a conflict, and could end in `ESTALE`.
4. One stream of long `write` calls was a fifth slower than in 0.4.0.

All figures are from idle virtual machines with 32 AMD EPYC cores, with 4 servers on tmpfs and two copies; every run is listed, in MiB/s. The hosts differ by a third, so compare only within a table.
In these series the servers had 4 or 6 GiB, and so only 2 or 3 shards, which I noticed afterwards. [The last series](data-path-against-0.4.0.md) has 16 GiB.

## The roofline of a synchronous record

A mount must at least read the request, write the reply, wake the rank, and do what the library does. A mount without I/O threads does just that. So several such mounts, which share nothing, are the bound for any design that keeps
[one request of the kernel for each call](shared-memory-queue.md#what-must-stay). The library is the bound for all others. With 64 ranks:

| | Checkpoint | Restore | CPU µs a written record: servers; mounts |
|---|--:|--:|--:|
| The library, in 4 processes | 1,704; 2,151; 2,320 | 2,734; 3,089; 3,098 | 189; none |
| 4 mounts without I/O threads | 1,888; 2,010; 2,097 | 2,211; 2,358; 2,419 | 201; 72 |
| One mount, 4 threads, replies through the main loop | 1,262; 1,761; 1,760 | 1,860; 2,082; 2,018 | 206; 83 |
| **The same with early replies** | 1,488; 1,892; 1,868 | 2,366; 2,324; 2,218 | 206; 81 |
| The same, each server on one thread | 1,123; 1,615; 1,412 | 1,558; 1,650; 1,839 | 209; 82 |
| 8 threads, each server on two | 1,467; 1,810; 1,867 | 1,902; 2,121; 2,122 | 199; 93 |

Early replies gain 6% and 15%, and bring one mount to 0.93 and 0.99 of the four. The main loop falls from 16.4 to 14.1 µs a written record, and from 13.5 to 11.1 for a read. **With these ranks and servers, even the library is only 15% and 33% faster than one mount.**
A record takes about 1.5 ms, and the servers have over half of its CPU time.

## Early replies

The [direct transfers](client-pool.md#not-kept-io-threads-that-read-the-kernels-requests) were a second path with its own parser and bookkeeping. Now the one path stays, and only its reply moves: the main loop builds the reply for a complete success beforehand, and the thread sends it.
The request's coroutine continues later, without a wakeup. That serves the queue, `read` and `write` alike.

- The thread publishes the job before it replies, and the main loop finishes all published jobs before each request. So no request sees an older size.
- Every operation that could lower the cached size revokes the early replies under the same mutex. I did not list those operations, but the three that cannot.
- An interrupt revokes them too, so no call is both answered and cancelled.
- The modification time uses the time of the reply, since another node can set it before the main loop runs.

With two threads forced on every mount, 462 tests of the mount and the preload library passed; only a new test with an error of its own failed.

## Dividing the servers

I expected one connection for each server to gain by larger batches. With 4 servers it lost a quarter: ranks in lockstep use three stripes at a time, so one thread had a queue while others slept. So only clusters of over 8 primaries are divided,
where the connections matter. Dividing by group instead would keep a session for each byte, but not limit the connections.

The first version left four other causes of connections: the early contact of all primaries, reads from backups, size queries and the rotation of route polls. A thread of a large cluster now avoids all four. It thereby loses the choice between two replicas.
That should cost little, as the threads run only while the node and not a server is the limit; it is unmeasured. The threads also kept 8 connections to the managers.

## Fences

A table that all threads share would need a lock inside the client, and could give a call a fence from after its start. Instead the fences travel with each job, and the main client keeps them. The threads' own refreshes after each open are deleted.
Without it, 60 overwrites by one process had conflicts; now they have none.

## Long `write` calls

Each request of 1 MiB changed threads three times, and waited for one thread that read one part ahead. Now four threads read two parts ahead, and the main loop reads and answers the requests of a single writer. These were timed only together.

| Under `ldfs run` | 0.4.0 | Now |
|---|--:|--:|
| One writer, calls of 64 MiB | 1,179; 1,138; 1,180 | 1,331; 1,350; 1,350 |
| Calls of 4 MiB | 564; 532; 523 | 651; 592; 673 |
| 16 writers, calls of 16 MiB | 2,388; 2,475; 2,383 | 1,652; 1,776; 1,645 |

**Many writers remained slower.** The kernel copies each request although the mount already has its bytes, and one thread must read all requests to keep their order. `splice` copies a caller's pages too.
A call with a dummy buffer would avoid most of that, but would write zeros whenever the mount failed to recognize it.

### Three threads for many writers

With 16 writers, the thread that reads the requests and the main loop were each 75% busy: the first copies 3 GiB/s, and the second compares those bytes. Three threads now read while several callers send requests of 512 KiB or more.
The kernel numbers its requests in order, so a request is passed on once the reads that overlapped its own have ended. That also replaces the handshake with which the reading moved between loops.

With a switch on an idle machine, the rate rose from 2,974, 2,870 and 2,730 to 3,559, 3,227 and 3,298 MiB/s; 0.4.0 had 2,853, 3,093 and 2,958. Both copies remain. So does the comparison, since a signal handler can write other bytes at the same offset while the call's mutex is held.

## Other attempts

| Attempt | Without | With | Verdict |
|---|--:|--:|---|
| A loop of its own for the requests of 64 writers without `ldfs run` | 1,207; 1,210; 1,128 | 1,334; 1,375; 1,338 | Kept |
| The main loop reads those requests | The same | 1,272; 1,213; 1,245 | No |
| No read of `/proc` for them | 1,334; 1,375; 1,338 | 997; 1,439; 1,459 | Unsafe, and it bounds the gain of a cheaper read at 8% |
| All loops poll for 60 µs, and yield: checkpoint | 1,675; 1,781; 1,722 | 1,751; 1,858; 1,782 | No: 4% for a node's busy cores |
| The same: restore | 2,052; 2,146; 2,060 | 2,168; 2,277; 2,222 | |

The switches are in [experiments/early-replies.patch](experiments/early-replies.patch), which applies to bc53ce82. On a loaded machine, one sample of preempted time turned the threads on for a single rank. A lone short transfer now stays on the main loop; that was not timed on an idle one.

I left the allocations and timers of a call alone. The allocator has 1 to 2% of the mount's samples and no function of the logic over 1.5%, against a third for wakeups.

## The library on 64 servers

Its CPU time with a node's whole list was 0.53 of the roofline. In a profile with 32 servers, 78% of the samples were the first touch of the benchmark's own 500 MB buffers, which the roofline lacks. `ldfs bench` now reports that time, and the suite subtracts it.
