# The threads of a manager

[Inside the managers](../docs/internals/managers.md#threads) has the design as built, and [the benchmarks](../docs/internals/benchmarks.md#the-namespace) the current figures.

## Problem

One thread did all of a manager's work. An open cost 4.25 requests and 0.18 ms, which projects to 12 s for 65,536 ranks. RocksDB's writes were 31% of a create.
The profile showed a further cost: every client used the first manager, which is a follower in two of three cases, so each request crossed two managers.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| How clients find the leader | A follower sends a hint with each forwarded reply. The client moves once the leader has answered it. | A redirection instead of the reply: a client would need a link to the leader. Moving at the first hint: a client with one request would pay a second handshake. |
| Where changes run | On the main loop, in order | Optimistic execution on several loops, as in the prototype. Every create writes the counters, and the accounts of its owner and ancestors, so all would conflict. That needs commutative updates first. Not built. |
| What reads on other loops see | The committed cache. A round then confirms a whole batch. | The overlay of uncommitted changes, which would need a lock. No reply shows those changes before the cache has them. |
| Consistency of such a read | Each bucket of the row cache has the number of its last batch. A read that meets a later one is void. | A reader-writer lock: a reader that waits for the disk would stop the main loop. A cache for each thread: a loop could not load keys for the main loop. |
| A void or unconfirmed read | The main loop executes it again | Retries, forwarding and errors a second time in the other loops |
| RocksDB's writes | Queued for the thread that syncs. A miss in a bucket that a queued batch has changed searches the queue. | Writing the queue at such a miss, which would stall the main loop for a millisecond |
| Indexes and filters | Partitioned, in the block cache | In memory, as before: they grow with the files |
| Sharing a node's lookups further | Not built | As in [the open of a shared file](shared-open.md): the mount cannot prove that two requests belong to one call. |

## Figures

`measure_namespace.py` with 64 servers on 16 cores, 6 threads of 200 calls, three alternating runs. Both columns precede the accounts of usage.

| | One thread | This design |
|---|--:|--:|
| Creates per second | 22,600 (16,400-28,200) | 37,400 (32,900-37,800) |
| The same with the registration in the lease | 20,800 (15,400-25,300) | 32,000 (28,500-34,100) |
| Lookups per second | 57,000 (33,000-57,000) | 247,000 (233,000-260,000) |
| Unlinks per second | 13,700 (10,900-14,200) | 20,300 (19,000-20,500) |
| Main thread's time for a create; a lookup, µs | 42; 17 | 21; 2.3 |
| One create; one lookup, ms | 0.73; 0.34 | 0.73; 0.31 |

The steps were not timed alone on an idle machine. On a loaded one, the threads and the move to the leader brought the main thread from about 55 to 23-25 µs for a create. A hash table as the overlay,
one encoding of a stored result and a cached group count brought it to 20. With the accounts of usage it is 27.

That rate of lookups was the clients' limit: each cost them about 25 µs, 28% of it in `malloc`. With 16 client threads on 32 cores, one run reached 506,000.

## Targets

| Target | Result | Bottleneck |
|---|---|---|
| 65,536 opens in 2 s | 2.1 to 2.5 s; 3.7 s with `O_TRUNC` | The one thread of the home group's primary is busy for 90% of that time. Each open asks it for the stripe bound and the fences. The leader's main thread needs 1.1 s, or 1.8 s. |
| 32,000 small files in 2 s | 2.8 s | The leader's main thread, for 1.9 s. A file takes 6.8 requests, about three of them at its close. |
| 100,000 creates a second | 29,000 | The main loop. Its profile is flat: paths 13%, the stored result 7%, the rounds 8%, and about as much in cache misses on coroutine frames. |
| 500,000 lookups a second on 16 cores | 373,000 | The clients share those cores. The leader needs 10 µs for each, and 47 µs for a random name of 5.7 million. |
| Medians of 1 ms and 0.3 ms | 0.81 and 0.34 ms on tmpfs; a create takes 1.12 ms with its lease | |
| A p99 of 20 ms during a checkpoint | 10 ms for lookups, 43 ms for creates | Not profiled. The checkpoint saturated the managers' cores too. |
| Twice CephFS's rates | 0.8 to 1.9 times | Not profiled. On a disk the leader's sync follows a follower's, and each path component is a round trip. |
| `stat` 15 times as fast as in 0.4.0 | 1.68 ms against 20.6: 12 times, as before | Four round trips, each of which includes a round of votes |
| Failover in 3 s and restart in 5 s, with 10 million files | 1.7 and 2.1 s with 5.7 million | The time for filling ended the run. |
| 100 million files in 2 GiB | The cache alone: 1.2 GiB with 70 million, and 3 MiB more than with 60 | The disk space ended the run. Those files had no accounts. |

## What failed

- I expected an idle machine to be twice as fast as the loaded one, and so 100,000 creates to be near. The main thread's time was the same on both.
- The row cache first had its full size from the start, on the assumption that untouched pages cost nothing. A manager with 20,000 files then used 315 MiB.
- Its lock yielded at the first collision. On a loaded machine the test of concurrent reads then took up to 78 s.
- The deletion of 512 unlinked files in one transaction charged all earlier ones again for each. Unlinks fell to 5,300 a second, at 170 µs of the main thread. It is now 41 µs, in one run on a loaded machine. The comparison with CephFS precedes that fix.
- One of three runs with `O_TRUNC` took 15 s, and had twice the servers' CPU time. The cause is unknown.
- Recovery from the servers has not been timed with this design. Release 0.3.0 took 887 s for 10 million files.
