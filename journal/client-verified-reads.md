# Restores without a copy, verified by the client

**Problem.** A restore in lists took the servers over four times the roofline's CPU time. Each record was a request. Its CRC32C was computed on the server and on the
client, and a third time if a stripe had several ranges. The server copied the bytes into the socket, and the client out of its receive buffer.

## First attempt: only skip the server's verification

A request allowed an unverified reply, and after a mismatch the client repeated it without that flag. Two servers with 4 AMD EPYC cores each on an idle virtual
machine; server CPU time in s/GiB, the median and range of four runs in turn.

| Restore | Before | After |
|---|--:|--:|
| Modelled device, lists | 1.47 (1.43-1.64) | 1.32 (1.21-1.37) |
| Single records, which are mostly prefetched | 1.98 (1.95-2.10) | 1.99 (1.98-2.05) |
| 1 MiB | 0.95 (0.84-1.04) | 0.85 (0.79-1.07) |
| tmpfs, lists | 1.83 (1.58-1.99) | 1.82 (1.68-1.95) |
| Virtio disk, lists, after `SIGKILL` | 1.71 (1.66-1.84) | 1.59 (1.49-1.65) |

It was reverted, because it leaked. After a lost or misdirected write, a chunk holds old data of another file. The client library discards those bytes, but the
holder of a restricted credential need not use that library.

## Who may get unverified bytes

| Option | Verdict |
|---|---|
| Check the record's header, or a sample of each sector | Rejected. Any one sector can be stale, and a sample can match while the rest is another file's. |
| Encrypt each file's data | Rejected: it costs more than the checksum. |
| Only credentials that may read every file: `node` and `admin` | **Chosen.** The server decides by the connection's role, so no client setting can widen it. |
| A mount receives privately, verifies, and copies to the rank | Rejected: it trades the server's checksum for a copy on the compute node. |
| A mount receives into the rank's memory, and the server verifies | **Chosen.** Asking for unverified bytes is off by default; only the C API and the command line turn it on. |

The store decides for each chunk, so the partial chunks at the ends of a read are verified and the whole ones between them are not. An unverified chunk is
never cached and never gets a new checksum. After a mismatch the client asks the same server again, so a backup repairs its copy too.

## Receiving into the destination

A reply's checksums and payloads alternated in one frame, so the receiver could not place a byte before it had all of them. The bytes now have a frame of their own,
whose checksum the server combines from the stored ones. The client reads at most 256 KiB at a time into the caller's spans, and checksums them while they are in the cache.
While it expects such a frame, it reads only 1 KiB ahead. Two ranges of a list may share their memory, which also gives a mismatch, so the second attempt uses fragments.

## One request for each group

Reads use the partition of the writes. A request that fails gives its error only to its own elements, and a failed size query only to the incomplete ones.
A list's whole chunks also bypass the chunk cache, whose slots were 5% of the servers' profile.

## Results

The modelled device on an idle virtual machine with AMD EPYC cores, two servers with 4 each. CPU time in s/GiB; the median and range of three runs in turn.
"After" also has [sends by page reference](server-copies.md) and the mount's new queue. The roofline took 0.33 (0.30-0.33) in lists, so the ratio is 0.63, and **the target of 0.8 is missed.**

| Restore | Servers, before | After | Clients, before | After |
|---|--:|--:|--:|--:|
| Lists of 178 | 1.47 (1.18-1.51) | 0.52 (0.51-0.58) | 1.25 | 0.83 |
| The same through a mount | 1.01 (1.00-1.03) | 0.66 (0.57-0.73) | 1.37 | 1.21 |
| Lists of 4,700-byte records | 2.38 (2.22-2.45) | 0.90 (0.84-0.91) | 1.62 | 1.03 |
| 1 MiB | 0.93 (0.90-0.98) | 0.49 (0.47-0.52) | 0.91 | 0.72 |
| Single records | 2.15 (2.06-2.22) | 2.01 (1.86-2.10) | 1.69 | 1.61 |

That series was also meant to turn each change off in turn, but the harness copies the environment when a cluster starts, so [the switches](experiments/read-path-switches.patch)
had no effect. Its twelve further runs in lists took 0.47 to 0.69. The repetition ran on a busy host, with one core for both servers and one for the clients, five runs in turn.

| Restore in lists | Servers | Clients |
|---|--:|--:|
| With all changes | 0.42 (0.38-0.47) | 1.04 (0.96-1.17) |
| Without group requests | 0.89 (0.84-0.93) | 1.67 (1.43-1.90) |
| Without the direct receive | 0.47 (0.47-0.55) | 1.40 (1.03-1.55) |
| With the server's verification | 0.49 (0.43-0.54) | 0.99 (0.93-1.17) |
| Without [the read windows](replica-selection.md) | 0.38 (0.34-0.41) | 0.98 (0.95-1.11) |

Only the gain of group requests is clearly outside the noise. The windows may cost a tenth where the cores are the limit. The chunk cache's bypass was not timed by itself.

## What remains

On a busy host, the kernel's send path was a third of the servers' profile, and wakeups a fifth: a request passes from the socket's loop to its shard and back, and
confirms the epoch with the backup. Two ways to save confirmations were not built:

- Delaying them by 1 ms would batch them on two servers, but not on a large cluster, where a pair of servers has a few hundred reads a second.
- A read could use any confirmation that started after its call, proved by a counter in an earlier reply. That needs no clock, but changes an ordering rule and its model.
