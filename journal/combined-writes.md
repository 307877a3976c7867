# One request for the records of a node's ranks

**Problem.** On [64 servers](64-servers.md), a list cost a server as much CPU time as on 0.4.0. With 1,024 groups, each interleaved record of a call lies in another group, so [a request for each group](group-requests.md) merges nothing.
But the 8 ranks of a node write 8 neighbouring records, 376 KB, nearly always in one stripe.

## Options

| Option | Assessment |
|---|---|
| Merge whole calls in the mount | Not built. The ranks would have to arrive within a few milliseconds, or the merged call's start time would weaken the 10 ms rule. One rank's death would cancel all. |
| Aggregate in collective MPI calls | Not built. It helps only those calls, and needs references between processes' regions. |
| A merged piece that is resent as a unit | Not built. It needs a start interval in the conflict rule, and a way to drop a cancelled rank's bytes from a resend. |
| A record with several write ids | Not built. It changes the log, replication and backfill. |
| **Combine only first attempts, under a new write id that each piece names in its resends** | Chosen. No stored format changes, and every failure ends in the existing path of a single piece. [The rules](../docs/internals/ordering.md#combined-requests) |

Pieces meet in the queue for a grant, so no piece waits longer than before, and a server with a longer queue gets larger requests. A grant is used for the pieces of one stripe before those of the next.
The request states its number of pieces, because the server's window counts pieces.

## Measured

`bench/run.sh --directory /dev/shm many-nodes`: 32 mounts with 8 ranks each write 16 GiB in lists of 178 to 64 servers that share 8 cores. Three alternating runs, before (86833bb0) and after (7d1eb3dd):

| | Before | After |
|---|--:|--:|
| Mean request, KiB | 48 | 86-93 |
| Checkpoint, MiB/s | 694, 2,058, 2,138 | 2,278, 2,314, 2,029 |
| Servers' CPU time, s/GiB | 11.5, 3.85, 3.72 | 3.47, 3.44, 3.92 |
| Overwrite, MiB/s | 903, 2,455, 2,337 | 2,342, 2,310, 2,150 |

**The requests are halved, but the gain on tmpfs is within the noise.** The restore, which did not change, varied from 2,737 to 3,715 MiB/s in the same runs.

**A wrong guess.** Eight ranks do not give eight records in a request. A trace on a busy machine showed ranks that were up to three calls apart, and waits for a grant that were shorter than the ranks' skew.
Only the slowest servers have long queues.

## Making neighbours wait for each other

On 32 mounts the requests stayed at two records, reads had one, and so had single records, which need no grant. Calls are synchronous, so a rank that is one call ahead shares no stripe with its neighbours, and nothing brought it back.

| Option | Assessment |
|---|---|
| Send first the pieces that have neighbours waiting | Not built. A grant usually covers all of a node's waiting pieces (22 for each server), so their order holds no rank back. |
| Hold each piece until its stripe has the usual number | Not built. A stripe's end cuts a third of the runs, whose other part is on another thread. A rank that has missed its run would wait too, and fall further behind. |
| Group commit: one batch runs while the next gathers | Not built. It forms two sets of ranks that alternate, and are on different calls. |
| **A call waits for the neighbours that have yet to make the call with its index** | Chosen. The last rank never waits, and it ends the checkpoint anyway. [The rules](../docs/internals/mount.md#batches-of-neighbouring-calls) |

Writes stay separate calls above the existing combiner, so no ordering rule changes. Reads become one list above the client, which also saves the mount the work for each piece, and keeps the choice of a replica from splitting a run.

The suite `many-nodes-modeled` has the workload: 32 mounts with 8 ranks, and 64 servers on 8 cores. A development commit (waits of 2 latencies, and half of one between calls) ran three times with a switch, on a host that withheld 10 to 50% of the CPU time.
Checkpoints have 8 lists or 200 records for each rank. Restores have 4 lists, waits of 4 latencies, and two runs. Both columns have the new order of grants, which was not timed by itself.

| | Without | With |
|---|--:|--:|
| Checkpoint in lists: KiB in a request | 87; 97; 93 | 229; 219; 218 |
| MiB/s | 1,420; 1,969; 2,226 | 3,058; 2,673; 2,979 |
| CPU s/GiB of the servers | 4.82; 3.82; 3.46 | 2.55; 2.78; 2.60 |
| Of the mounts | 2.53; 2.15; 1.93 | 1.25; 1.40; 1.27 |
| Packets for each record | 5.1; 4.6; 4.5 | 3.3; 3.5; 3.4 |
| In single records: KiB in a request | 44 | 185; 182; 180 |
| MiB/s | 428; 824; 802 | 1,400; 1,153; 1,975 |
| CPU s/GiB of the servers | 13.4; 8.63; 8.73 | 5.19; 5.38; 3.73 |
| Of the mounts | 9.08; 4.52; 4.63 | 3.04; 3.45; 2.45 |
| Packets for each record | 7.5; 5.8; 6.1 | 4.0; 4.1; 3.9 |
| Restore in lists: KiB in a request | 49 | 127 |
| MiB/s | 1,158; 2,230 | 2,455; 2,862 |
| CPU s/GiB of the servers | 5.66; 2.98 | 2.55; 2.00 |
| Of the mounts | 6.20; 2.72 | 3.40; 2.36 |
| Packets for each record | 5.4; 4.0 | 3.2; 2.8 |
| In single records: KiB in a request | 44 | 255; 245 |
| MiB/s | 1,825; 1,394 | 1,638; 2,366 |
| CPU s/GiB of the servers | 3.95; 4.88 | 3.10; 2.45 |
| Of the mounts | 3.38; 5.06 | 3.10; 2.60 |
| Packets for each record | 4.4; 5.0 | 2.9; 2.8 |

The ends of stripes limit the mean request to 270 KiB. Lists miss that by each rank's first call, and single writes because the second piece of a record that crosses a stripe must follow the first, alone.

| Variant | Result | Verdict |
|---|---|---|
| Waits of 4 latencies, also between calls | Single writes reach 205 KiB. On a machine with three times as many runnable threads as cores, reads rose from 104 to 261 KiB. | In part. A rank that has finished is then awaited for half of an 8-call checkpoint. So the wait between calls is a quarter of the latency, and 20 ms for the scheduler. |
| The first list waits up to 50 ms for 8 members | 254 to 263 KiB instead of 209 to 233, and 2 to 10% less CPU time on the servers | Not kept. The mount knows neither the number of ranks nor the latency then, so a lone rank would pay. |
| Lists with several records in one stripe | 61 requests for 48 calls, since pieces whose ranges interleave are not combined | Such writes do not wait. |

[experiments/call-batcher-variants.patch](experiments/call-batcher-variants.patch) has these switches, and applies to 7e142b34.

The promise check found that the latency included outages, so that a wait could exceed a short timeout. It is now capped.

### Where batches lose

I had expected batches to double one mount's rate of single records too, and first allowed them from a latency of 1 ms on. On an idle machine with 4 servers on tmpfs they lose. Three runs with a switch, in MiB/s:

| Ranks | Checkpoint without | With | Restore without | With |
|--:|--:|--:|--:|--:|
| 8 | 320; 333; 289 | 288; 271; 279 | 434; 488; 436 | 494; 450; 451 |
| 16 | 621; 639; 582 | 407; 405; 412 | 780; 749; 718 | 663; 656; 588 |
| 64 | 1,670; 1,682; 1,613 | 1,146; 1,074; 1,070 | 2,077; 2,120; 2,127 | 1,648; 1,582; 1,636 |
| 256 | 1,693; 1,583; 1,693 | 1,541; 1,659; 1,471 | 2,260; 2,208; 2,280 | 2,227; 2,303; 2,133 |

Here the servers' CPU time is not the limit. With 64 ranks, the median read rises from 1.1 to 1.5 ms, and the median write from 1.4 to 2.2 ms. I attribute the first to the serial copies of a long request.
A write has one more cause: 4.5% of the records cross a stripe's end and take two round trips, but so do half of the batches of 11. That would also cost a third on a slow disk without a queue.

So no call waits below 5 ms, and single writes wait only if the latency is three times its minimum. If batches halve the time in queues and take 1.5 round trips, that is where they break even; it is calculated, not timed.
With 16 mounts and 32 servers on 3 cores, the rule lowered the mean request from 192 and 197 to 159 and 106 KiB.

### Long calls

I had expected the windows of one long MPI-IO call to stay together by themselves, as they start together and share replies. They did not: calls of 712 records gave requests of 54 KiB, and 45 KiB in the restore.
Cutting such a call into lists would have given up the sliding window, so that each 8 MiB would wait for its slowest server. Instead a transfer waits until the neighbours' windows have reached its offset. The library marks its last step, or the tail of each call would wait for a timeout.

With 8 mounts and 64 servers, the same calls then had 107 and 144 KiB, and calls of 1,424 records had 209 to 226 and 237 to 247 KiB. The first window is mostly uncombined. These are counts from a heavily loaded machine; the rate was not timed.
