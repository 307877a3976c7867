# A server that touches each written byte twice

**Problem.** A checkpoint in lists took 2.8 times the servers' CPU time of [the roofline](roofline.md). The roofline receives each byte and checksums it. ldfs
also copied it for the disk, copied it into the backup's socket, and moved it to a second core for the checksum. **Lists now take 1.49 s/GiB against the
roofline's 1.06, with one request for each group. Single records gained nothing, and stay at 0.35 of the roofline; their target is 0.5.**

## Changes

| Change | Why it is built this way |
|---|---|
| Runs in the log | [The first zero-copy layout](zero-copy-log-writes.md) gave the device two buffers for each chunk, aligned to 512 bytes. A plain program wrote 2,214 MiB/s from one buffer, 2,015 with two for each 47 KB, 2,142 for each 128 KiB, and 1,232 from 4 KiB pages; the first three overlap. A run has two buffers for each record, aligned to 4 KiB, which also suits 4 KiB sectors and NVMe's page lists. Its gap averages 1.6% of 128 KiB, and would be 4% of a single record, so those keep the copy. |
| Lent buffers | `vmsplice` does not report when the kernel releases a page. Retaining a record until its commit fails when an epoch ends, and does nothing for read replies. `MSG_ZEROCOPY` reports it, but copies on loopback. So the peer sends a receipt with its next frame, and an abandoned buffer gets new pages through `MADV_DONTNEED`. |
| CUBIC before the handshake | Page sends first gained nothing, as in the prototype. The profile had timers below `tcp_write_xmit`, although BBR had been replaced: a socket that BBR has started keeps its pacing. |
| The checksum on the receiving loop | Three quarters of the requests change loops. Without the copies, the checksum was the shard's only access to the bytes. |
| One flush for each iteration | A flush ran in posting order, so commit notices and replies often took a second send. |

## Measurements

Two servers with 4 cores each on an idle AMD EPYC virtual machine, with the modelled device. Median and range of three runs in turn; CPU is the servers' s/GiB.
[This patch](experiments/server-copies.patch) has the switches. Each row lacks one change.

| Checkpoint, before the checksum moved | Lists of 178: MiB/s | CPU | Single records: CPU |
|---|--:|--:|--:|
| The four other changes | 3,691 | 1.88 (1.83-1.92) | 3.01 (3.00-3.13) |
| No runs | 2,839 | 2.51 (2.50-2.66) | |
| No lent buffers | 3,129 | 2.32 (2.18-2.36) | 3.03 (3.01-3.10) |
| CUBIC only after the handshake | 3,487 | 2.03 (1.85-2.10) | |
| Flushes in posting order | 3,791 | 1.82 (1.56-2.03) | 2.87 (2.87-3.03) |
| None of them | 2,656 | 2.52 (2.44-2.83) | 3.00 (2.74-3.05) |
| Roofline | 7,220 | 1.10 (0.79-1.18) | 0.99 (0.93-0.99) |

| A later commit on another machine; six or nine runs | Lists of 178: MiB/s | CPU | Single records: CPU |
|---|--:|--:|--:|
| All changes | 4,457 | 1.49 (1.43-1.59) | 2.95 (2.81-3.21) |
| The checksum on the shard's loop | 4,322 | 1.58 (1.48-1.70) | |
| Flushes in posting order | | | 3.01 (2.87-3.11) |
| Roofline; three runs | 7,055 | 1.06 (0.79-1.15) | 1.04 (0.92-1.10) |

- The ratio for lists is 0.71 with the roofline's median, and 0.53 with its best run.
- The gains of CUBIC and of the checksum are 6 to 7%, but their ranges overlap. On a loaded machine, CUBIC saved the clients 22% in 1 MiB writes.
- The single flush gains nothing on an idle machine. It stays because it saved 5 to 7% in three runs on a loaded one, and costs nothing.
- On the virtio disk, runs cut the CPU time of lists from 1.91 (1.90-2.23) to 1.48 (1.38-1.60). The rate was 1,429 (1,394-1,546) without them and 1,356 (1,310-1,601) with them.
- On a loaded machine, all five changes took lists from 3.02 (3.01-3.10) to 2.74 (2.49-2.75) on tmpfs, and from 2.15 (1.85-2.25) to 1.35 (1.23-1.62) on the disk, whose rate went
  from 948 to 922. Lists, single records and 1 MiB writes were restored on both without a wrong byte, after `SIGKILL` of the servers.

## Not kept

| Variant | Result |
|---|---|
| The loop submits its disk writes | The submitting thread has 10% of the samples on a loaded machine. On the idle one, lists take 1.89 (1.87-1.99) instead of 1.88, and single records 2.86 (2.80-3.02) instead of 3.01; on the disk, 3.13 instead of 3.17. That does not justify the return of [a blocked loop](bugs/N60-blocking-submit.md). |
| Disk writes of 2 MiB and link batches of 1 MiB | 2.09 (1.91-2.11) instead of 1.88 |
| A grant window of 32 MiB, so that buffers stay in the cache | 1.56 (1.40-1.64) instead of 1.49 |
| 8 events and 512 KiB of a link in each iteration | 1.14 instead of 1.00, on a loaded machine |
| Wakeups of other loops in posting order | No difference |

## What remains

In lists, the kernel's receive copy has 26% of the samples and the checksum 8%. No function of ldfs has more than 1.4%.

A single record took 7.4 system calls and now takes 6.9, among them 1.6 sends, 1.7 receives, 1.2 futex calls and the check for a closed peer. Its profile has 31% in ldfs, with the
staging copy, 16% in wakeups and switches, and 11% in the receive copy. Its reply has its own send and wakes an idle client, which loopback charges to the server.
Commit notices were left alone: they share a send with the iteration's records, and a delay would weaken what a lone backup can serve. Calls keep their timer and allocations.

One server with 8 modelled disks and 16 threads took 2,659 MiB/s from 8,192 synchronous clients, on 8 of its 16 cores. Each client sent only 28 records, so
the first request to each of the 16 shards weighs much. The profile on a loaded machine is flat, with a quarter in the sends of replies, and shows no lock and no
loop over the connections. With long lists it took 11,413 (7,437-12,232) MiB/s at 1.11 s/GiB, and the receive copy had 31%. That is one copy; two were not measured.
