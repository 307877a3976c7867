# One request for each group of a list

## Problem

A list made one request for each stripe. A rank's records are in different stripes, so each record had its own write id, version,
log record, acknowledgement and reply, and the C API ran a call for each. The servers took four times the CPU time of the roofline.

## Design

- **A request has up to 512 KiB from any stripes of one group.** A range table row has the file offset and the end position in the
  payload (12 bytes). With the position, the byte count takes constant time, and a chunk finds its ranges by a binary search.
  Keeping 8 bytes would have limited a request's span to 2 TiB.
- **No sort.** `partition_by_group()` makes one pass over ascending ranges, with one open request for each group. Requests leave in the order
  of their first offsets, so a contiguous write keeps its order, and clients start at different groups without a rule for it.
- **Ranges never merge across the end of a stripe**, so no extent crosses one. The parts in one stripe always share a request.
- **The ordering rules did not change.** Tickets, reservations and the conflict check already used exact ranges. Only the key of a list's own pieces
  had to become the group. Every list now has the comparison for each range, which only the C API had. Otherwise one overtaken range
  would keep the bytes of unrelated stripes from being written.
- **One pass over the bytes on each server.** The verification computes a checksum for each chunk, and combines them into the payload's.
  A range of 4 KiB or more has its own chunks. Packing 4,700-byte records would save a 117-byte header for each, but a read of one would
  transfer and verify its neighbours from other stripes.
- **Overlapping ranges form one run for each depth of overlap.** Runs in list order, as before, would have turned a shuffled C API list with
  one overlap into thousands of sequential round trips.
- There is no feature level for it, because 0.5.0 accepts no peer of an earlier release.

## Gains

The modelled device, on 16 cores of an idle AMD EPYC, alternately; every run is listed. "By stripe" is the same code with a limit of 0 bytes for further stripes, so
both columns have the single checksum pass and the C API's single call. Those two were not timed by themselves. The files have 16, 6 and 8 GiB, more than those of
`bench/run.sh roofline`, so fixed costs count for less. CPU time is in s/GiB.

| Workload | Figure | By stripe | By group | Roofline |
|---|---|--:|--:|--:|
| 32 ranks, lists of 178, 2 servers | MiB/s | 3,389; 2,734; 3,049 | 4,765; 5,800; 5,482 | 9,741; 8,839; 10,972 |
| | Servers | 2.16; 2.71; 2.49 | 1.39; 1.27; 1.32 | 0.80; 0.88; 0.71 |
| | Library | 0.91; 1.01; 0.95 | 0.68; 0.57; 0.55 | 0.54; 0.56; 0.50 |
| Lists of 1,780 records of 4,700 bytes | MiB/s | 2,055; 1,927; 2,068 | 3,582; 3,203; 3,803 | 6,241; 6,450; 6,109 |
| | Servers | 3.46; 3.79; 3.55 | 1.93; 2.13; 1.72 | 1.21; 1.18; 1.24 |
| | Library | 1.16; 1.24; 1.16 | 0.76; 0.68; 0.60 | 1.00; 0.95; 0.98 |
| 8 ranks, lists of 10,636, 64 servers | MiB/s | 3,371; 2,835; 3,405 | 2,519; 3,372; 2,804 | 6,194; 6,334; 6,424 |
| | Servers | 2.19; 2.69; 2.13 | 2.87; 2.07; 2.33 | 1.21; 1.18; 1.16 |
| | Library | 1.04; 1.23; 1.02 | 2.16; 0.94; 0.92 | 0.50; 0.51; 0.49 |

In lists of 178 the servers reach 0.58 of the roofline and the library 0.91, against targets of 0.65 and 0.7. **On 64 servers group requests gain nothing measurable**, and the
servers reach 0.50. There a stripe already has three of a rank's records. I had expected the prototype's factor of two, which included the other steps.
Single records, from 256 ranks, take the servers 3.12, 2.72 and 2.96, which is 0.36 of the roofline.

On 6 cores of a loaded machine the servers' figures for the three workloads were 1.36, 2.33 and 2.87 by stripe, and 0.88, 1.34 and 2.61 by group, as medians of three runs.

Smaller changes, each measured by itself:

| Change | Before | After |
|---|--:|--:|
| Combining two CRC32Cs with integer products instead of a loop over bits | 73 ns | 17 ns |
| A single record's request is built once, and skips the partition; the client's instructions with the benchmark's own | 79,997 | 79,239 |

A shard also sends a call the fences of its start only once. That search had 1.3% of the servers' samples with lists of 96 records; the change was not timed.

## What remains

- With 64 servers, ordering and the index have about 5% of the servers' samples. The rest is the kernel's work for packets and wakeups, and the first touch of receive buffers.
- The clients' figure includes the first touch of the application's own buffers. For a node's whole list those are 4 GB, and half of the samples.
- A list that is short for its number of groups shares no requests: 178 records over 1,024 groups gain only the cheaper call.
