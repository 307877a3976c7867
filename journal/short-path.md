# A short path for a conflict-free record

The plainest checkpoint makes one `pwrite` for each 47,008-byte record, and gains nothing from batches. About a third
of the servers' time was in ldfs's own code, so the plan was to shorten the one general path, without a second copy of
the ordering rules. **Six changes remove 12% of the servers' instructions and 6% of the client's. The CPU time falls by
about 3%, which is within the noise.**

## Method

Two servers with four threads each keep two copies, on the modelled device of `cmake --preset benchmark`. The virtual
machines have no hardware counters, so instructions were counted with `valgrind --tool=callgrind` while four ranks
wrote 4,000 records. The counts leave out checksums, copies, the allocator's internals and the dynamic linker. Under
callgrind the records are rarely batched, and heartbeats and snapshots weigh more than under load, so the counts
overstate a record's cost. Both versions ran alternately three times on an idle AMD EPYC; figures are medians.

## The profile before the changes

`perf record`, on a loaded machine, which inflates the scheduler's share:

| Share of the samples | Servers, synchronous | Lists of 178 | Lists of 4,700-byte records | Client, synchronous |
|---|--:|--:|--:|--:|
| Kernel | 62% | 62% | 60% | 53% |
| ... `finish_task_switch`, `_raw_spin_unlock_irqrestore` | 24% | 14% | 19% | 20% |
| ldfs, with the staging copy or the generation of data | 28% | 27% | 29% | 36% |
| jemalloc | 1.4% | 1.7% | 2.3% | 2.6% |
| The largest function of the logic | 1.1% | 0.8% | 2.4% | 1.3% |

On the servers, those functions are `AppliedTable::insert_write` and, in lists, `PageContents::find_entries`. A lone
synchronous client makes the minimum of three system calls for each record: `sendmsg`, `epoll_wait` and `recvfrom`.

## Changes

Each row counts the functions that the change affects, in instructions for each record. The rows were measured in one
build, not one at a time. The servers' figures are the sum of both.

| Change | Before | After |
|---|--:|--:|
| Free space: one total for the disk replaces a sum over its shards, and the compactor is asked last | 14,526 | 6,345 |
| Server codec: the frontend decodes two fields of a write instead of all, and arrays are copied in bulk | 12,391 | 10,181 |
| A write attempt is passed by reference until the log takes it | 1,870 | 804 |
| Idle groups are skipped at each disk completion and acknowledgement | 3,479 | 2,625 |
| **Servers, all logic** | **119,165** (117,619-120,170) | **105,253** (104,602-114,436) |
| Client codec: the signature is copied in bulk | 3,204 | 2,376 |
| The connection borrows the request of an attempt | 1,398 | 1,008 |
| **Client, all logic** | **21,786** | **20,550** |

The servers' reads of the clock fell from 98 to 83 for each record. Allocations did not change measurably.

| CPU time in s/GiB (range) | Before | After | After, with `-flto=thin` |
|---|--:|--:|--:|
| Servers, 256 synchronous ranks | 3.09 (2.91-3.19) | 2.98 (2.84-3.04) | 2.97 (2.86-3.03) |
| Servers, 32 ranks with lists of 178 | 3.15 (2.91-3.19) | 2.74 (2.49-3.06) | 3.18 (2.78-3.23) |
| Servers, the same with 4,700-byte records | 3.59 (3.48-3.61) | 3.71 (3.46-4.03) | 3.46 (3.46-3.78) |
| Clients, synchronous | 1.72 (1.69-1.90) | 1.75 (1.72-1.77) | 1.74 (1.68-1.76) |
| Clients, lists | 1.81 (1.69-1.86) | 1.61 (1.45-1.72) | 1.81 (1.55-1.81) |
| Clients, lists of 4,700-byte records | 2.19 (2.04-2.25) | 2.06 (1.98-2.07) | 2.13 (2.08-2.14) |

All ranges overlap. The lists' 13% is probably noise, since the same source with link-time optimization lacks it. The
changes stay because they remove work and add no second path.

## Wrong guesses

- **Allocations.** There are about 29 for each record in the client, and more on the servers, but the allocator takes
  under 3% of the samples, or 5% in a client that writes lists. So I built no pools for coroutine frames.
- **The ordering rules.** `try_order()` takes 7% of the servers' logic, including the append to the log. A separate path
  for a conflict-free record could skip only a part of that. Space accounting took more, and I had not suspected it.
- **Link-time optimization** should suit a flat profile of small functions. It gains nothing measurable.
- **Instructions predict time badly.** `AppliedTable::insert_write` has 0.5% of the logic's instructions and 4% of the
  program's samples, and the largest function of the client's logic is a destructor. That suggests cache misses.

## What remains

1. Wakeups. A record whose socket and group are on different loops crosses threads twice on its primary. A client
   connection for each shard would avoid that, and multiply the connections.
2. A synchronous record's commit notice is a frame of its own. Delaying it changes what a lone surviving backup can
   serve, so it needs a decision about the guarantee.
3. The applied table and the index touch cold tree nodes for each record. An append-only tail would avoid that.
4. `FrameWriter` frees its two buffers after each flush, and `CallTable::wait_for_reply` makes five allocations and
   starts a timer for each call.
5. Each change of a segment's pins still evaluates the compactor's selection, about five times for each record.
