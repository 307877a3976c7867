# Fair shares between jobs

**Problem.** Servers granted batches to mounts in turn, so a job's share followed its number of mounts. Single records need no grant, and waited in the network behind the granted ones.

**Method.** 16 servers in network namespaces, each with a link of 200 Mbit/s and a queue of 1 MiB. *Small job*: 8 ranks write 480 records one at a time beside a checkpoint, against twice their time alone.
*Few mounts*: one mount writes 60 MB in lists beside a checkpoint on 32, against half of the cluster's rate. These are single runs on a loaded machine.

| Cumulative | Small job | Few mounts | Checkpoint alone, over its ideal |
|---|--:|--:|--:|
| Before | 6.9, 8.2 | 14 | 1.09; 1.05 in requests of 512 KiB |
| Grants by job | 6.1 | 10, 15 | |
| A window that shrinks on the server that a blocked job uses | 6.1 | | |
| The checkpoint's clients tell all servers | 3.2, 7.3 | | |
| A minimum window of 512 KiB, not 4 MiB; with opens that query no size | 1.3, 1.7 | 4.2 | 1.02; 1.15 in requests of 512 KiB |
| At least 8 requests in the window | 2.1 | 3.1 | 1.08 in requests of 512 KiB |

**Wrong guesses.**

- *The order of grants is the cause.* The window began at 10 MB, and shrank only while clients waited, so on these links it never limited anything. The links dropped packets, and a record waited for retransmission timeouts.
- *A server can react to the small job.* Its ranks write one stripe after another, so it has left a server before that has drained its queue.
- *Few mounts measures grants.* Most of its time went to 32 opens, each with a size query through the congested links.

**The trade-off.** A short window can idle a disk with a long latency, or one whose clients are slow to use their grants. So `WindowReducer` steers by the rate, and gives up about 15% of it.
It acts only beside a job that waits for single requests most of the time. A log with a write each second costs the checkpoint nothing.
A job with few mounts does not count as blocked: it is often limited by its own link, and every archiving command would then slow the checkpoint.

**Failed.** The small minimum for reads let 32 slow readers fill the window, and a fast one waited 31 s; reads keep 4 MiB. Raising the rate estimate at once to a burst's rate, or always letting the window cover the
finished bytes, kept a disk with 300 ms of latency above the minimum and 10% busy. The latter now applies only until the estimate first falls.

## Single records

A job with 512 single records in flight took 92% of 4 simulated servers beside one in lists. Such records now count in the fair queue, and a job that is ahead is told to ask for grants. It gets 40 to 60% on 24 seeds.

| Option | Result |
|---|---|
| Delay the replies of that job | Rejected by reading. Its clients would take the delay for a stall, and start keepalives and polls. |
| Grants for all single records while two jobs run | Rejected by reading. A small job would pass the queues twice for each record. |
| A notice, with a lead of at most 2 windows | Up to 60.2%: all its clients' notices expire at once, and the part of that burst beyond the limit was free. It is now 4 windows. |
| Its single records also shorten the queues | The two jobs fell to 75% of the links' rate. Only a job that is a window behind now counts as blocked: over 80% on 24 seeds. |

Two jobs that both write single records still share by their number of records in flight.

## What limits a small job

These are single runs on a busy host. The long small job has 8 times as many records, and the long narrow one 5 times.

| Variant | Small job | Long | Few mounts | Long |
|---|--:|--:|--:|--:|
| Before | 2.9 | 1.9 | 2.3 | 1.8 |
| A job that is behind gets larger batches | 2.3 | 1.9 | 2.2 | 1.7 |
| That, with queues of 8 MiB, which drop nothing | | 2.7 | | 1.4 |
| - The window may give up 40% of the rate, and a narrow job counts as blocked | 2.3 | 1.8 | 2.5 | 1.7 |

On an idle machine, in three alternating runs, the larger batches took the long narrow job from 1.83-1.87 to 1.38-1.46, and the short one from 3.4-3.6 to 2.3-2.9. The small job took 2.3-2.6 before
and 2.7-3.3 after, and the long one 2.5-2.7 and 2.4-2.6. Its time alone is shorter on an idle machine.

- **The window is no lever any more.** In the last row the checkpoint lost no more than before, because one piece in flight already keeps a link 80% busy. A record then waits behind about one other at each of its three links,
  and alone it does not even wait for its own bytes, which fit the shaper's burst. Only idle links, or a priority in the switches, would remove that. Pacing the checkpoint to half of its rate would do the former,
  and let any `cp` double a checkpoint's time, so it was not built.
- **The first half second is lost.** The queues that the small job finds must drain, and the short job's whole budget is 0.7 s.
- **One mount is one TCP flow** beside 44 others in each server's queue. Its first seconds had the fair 100 MiB/s, and its time was set by the servers at which that flow had lost packets. With 8 times the data it took 1.29.
