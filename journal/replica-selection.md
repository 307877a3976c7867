# The choice of a replica for reads

**Problem.** Repeated restores on the same mounts slowed from 1.13 to 1.50 times their ideal, and a range that all ranks read took 2.02 times, from one copy.
The client chose a replica for a whole window of pieces at once, from latencies that included its own queue and never expired. So one restore's noise diverted
the next one's reads, and nothing corrected a wrong choice. The busiest disk read 1.27 times the mean.

| Option | Result |
|---|---|
| Ask both replicas for a grant, and use the first | Rejected by reading. A read leaves the grant window when its reply is queued, not when it is sent, so on a slow link every grant comes at once. |
| A window for each call | Rejected by reading. A mount submits a list as many calls. |
| A window for each server, and idle backups take waiting pieces | **Chosen.** It needs no estimate while servers are alike, and at most a window is assigned wrongly. |
| Identical pieces wait for the one in flight, and share the next request | Rejected by reading: it delays concurrent reads of an idle server. |
| Identical pieces share a request that is not sent yet | **Chosen.** That request follows the start of all their calls, so P6 holds. |
| Small reads choose in proportion to the latencies, once these exceed 20 ms | No gain: 1.14 to 1.25, against 1.16 to 1.21. Dropped. |

A shared reply arrives in a private buffer, and each caller gets a copy. On a mount the destination is a rank's shared memory, so copying from it would let one
user change another's data.

16 servers in 4 racks and 16 mounts, in network namespaces with limited links, on a busy host. Each figure is one run's time over its ideal.

| Scenario | Before | With the windows | With shared requests too |
|---|--:|--:|--:|
| Six restores in lists on the same mounts, 20 MB/s disks | 1.13, 1.19, 1.42, 1.31, 1.50, 1.39 | 1.12, 1.11, 1.12, 1.13, 1.14, 1.13 | |
| Then one on new mounts | 1.24 | 1.17 | |
| After a checkpoint, 200 Mbit/s links | | 1.30, 1.07 | 1.06, 1.04, 1.04 |
| 128 ranks read the same 1 MiB | 2.02 | 1.27 | 0.67 |
| 32 ranks read the same 64 MiB | 1.65 | 1.46 | |
| 128 ranks do | | | 0.67 |

The ideal sends each rank its own bytes from both copies, so shared requests can beat it. The disks read 1.08 bytes for each byte of the job, which is most of
what remains in the first row. The second column also has group requests. The last one also tests an idle connection to a backup, which was skipped before.

## What remains

- Restores with one record in flight for each rank take 1.13 to 1.25. With 192 requests on 16 servers, random queue lengths alone explain 1.08.
- A process with its own client and a single piece always asks the primary, since it sees no queue. Only the server could redirect it.
- The first window to a slow server is not sent again elsewhere.
