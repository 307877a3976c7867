# The cost of a record between a rank and its socket

## Problem

128 synchronous ranks on one mount reached 0.38 and 0.48 of the traffic model, with no thread saturated
([client-io-loops.md](client-io-loops.md)). A write changed threads seven times in the client, and so did a read. With lists on one core, a
third of the time went into zeroing and filling socket buffers.

All figures are from a virtual machine with 32 AMD EPYC cores that ran nothing else, in MiB/s, with every run listed. Its host took the
cores away in many runs, and then everything is up to 40% slower. "128 ranks" has 2 servers on tmpfs and 100 readers. "One core" has the mount
and 6 ranks on one core, 16 servers on the others, and lists of 178 records. The kernel's congestion control is BBR unless a row says otherwise.

## Fewer handovers

128 ranks, 3 GiB; the plain mount writes 0.75 GiB. The first series was hardly disturbed.

| Variant | Checkpoint | Restore | Plain |
|---|--:|--:|--:|
| Before | 1,794; 1,703; 1,784 | 2,293; 2,060; 2,097 | 1,083; 1,020; 1,039 |
| A: the rank's checksum; a read verified and copied by the loop that replies; no copy of a large request | 1,971; 1,841; 1,865 | 2,472; 2,069; 2,408 | 1,108; 1,097; 1,098 |
| A, zero-copy sends | 1,886; 1,726; 1,848 | 2,393; 2,196; 2,403 | 1,188; 1,143; 1,129 |
| The same, requests read on the main loop | 2,129; 2,179; 2,111 | 2,429; 2,528; 2,464 | |
| A, zero-copy sends, outboxes sent at 4 callbacks | 1,974; 1,906; 1,859 | 2,506; 2,430; 2,377 | |
| The same with 9 loops and 4 callbacks for each wakeup | 1,866; 1,947; 1,849 | 2,473; 2,474; 2,353 | |
| A, CUBIC | 2,080; 1,957; 1,973 | 2,544; 2,446; 2,492 | |

Each part of A affects one column: the checksum gains 5 to 10%, the deferred copy 0 to 15%, and the plain mount 2 to 7%. Reading
requests on the main loop gains 13 to 26%. These four are kept. The second series was disturbed:

| Variant | Checkpoint | Restore | Plain |
|---|--:|--:|--:|
| Requests read on the main loop, and nothing else | 1,795; 1,862; 1,937 | | |
| B: A, requests read on the main loop | 1,889; 2,034; 2,162 | 2,136; 2,449; 2,461 | 643; 740; 937 (4 requests in each iteration) |
| B, 8 requests and 8 replies in each iteration | 1,521; 2,031; 2,005 | 2,110; 1,996; 2,353 | |
| B, a socket loop reads after each 128 KiB that it sends | 1,143; 1,519; 2,231 | 1,391; 2,206; 2,572 | |
| B, the mount at nice -15 | 1,896; 1,631; 2,185 | 1,522; 1,765; 2,423 | |
| B, replies sent by the main loop | 1,275; 1,446; 1,474 | | |

- I expected that smaller batches would break up the convoys of ranks. They shorten each handover from 200 to 70 µs, and the time
  reappears in front of the main loop.
- Requests with data must stay on their own loop (932 to 1,110 there), so the reader chooses by their size.
- A checksum computed by the reading loop for the plain mount gained nothing (1,437; 1,416; 1,319 against 1,386; 1,365; 1,481, with 2 GiB).
- ISA-L cannot be linked into the preload library, because it would replace the application's version, and Debian has no static one. So the
  library has 30 lines around the CRC32C instruction. A wrong checksum from a rank fails only its own write.
- A read whose deferred verification fails gets `EBADMSG`, and the rank repeats it. A retry inside the mount would have to keep the request's state
  on the main loop, and so need the handover back.

**What limits it now.** The checkpoint: the main loop is 81 to 85% busy, start-up included, at 18 µs a record. Its profile is flat: 12% reading
requests, 8% wakeups, 7% the allocator, and at most 3% for each coroutine frame. Four frames were removed, which was not timed
by itself. The restore: the server's loop that owns the mount's one connection is 88% busy with `sendmsg`, whatever the mount does.

## Sends without a copy

`vmsplice` and `splice` give the socket the pages of the shared region. Headers go through an arena that is written only once.

| One core, checkpoint | MiB/s | The mount's µs a record |
|---|--:|--:|
| BBR, copy | 1,131; 1,126; 1,123 | 25; 26; 25 |
| BBR, zero-copy | 1,090; 1,072; 1,067 | 27; 27; 28 |
| CUBIC, copy | 1,268; 1,250; 1,363 | 21; 22; 19 |
| CUBIC, zero-copy | 1,458; 1,511; 1,543 | 14; 14; 14 |
| Reno, copy (the final code, another series) | 1,221; 1,168; 1,300 | 22; 24; 20 |
| Reno, zero-copy | 1,386; 1,322; 1,339 | 14; 17; 16 |

The ranks take another 14 µs, a third of it to generate the data. I had expected a gain everywhere. Under BBR the faster sender runs into the
pacing timer, which is expensive in a virtual machine, and sends 45% more segments. So sockets with BBR keep the copy, and the mount leaves the choice of the
congestion control to the administrator; Linux's default is CUBIC. With 128 synchronous ranks the gain is within the noise. It has run only on loopback,
where the receiver pays 3 to 5 µs more for the 4 KiB pages.

In a microbenchmark, `sendfile` from the region needed two calls for each record and saved nothing under Reno, and `MSG_ZEROCOPY` doubled the
cost, because loopback copies after all.

The socket may read a slot after a failed write has returned. The connection has been reset by then, and the payload's checksum refuses changed bytes.

## Result

Three alternating runs, hardly disturbed. Commit 20c9fda also has changes to the servers and to grants.

| Measure | 8a604ac | 20c9fda |
|---|--:|--:|
| 128 ranks, 4 GiB: checkpoint | 1,667; 1,672; 1,677 | 2,160; 2,248; 2,074 |
| Restore | 2,124; 2,239; 2,115 | 2,500; 2,230; 2,326 |
| Plain mount, 2 GiB | 1,297; 1,317; 1,348 | 1,390; 1,371; 1,384 |
| Plain mount, 0.5 GiB | 866; 925; 891 | 997; 911; 918 |
| One core, BBR: checkpoint | 1,129; 1,170; 1,251 | 1,173; 1,140; 1,136 |
| Restore | 1,349; 1,307; 1,373 | 1,294; 1,315; 1,253 |

The model was still warming up in these runs (2,466 to 3,857), which would flatter the ratios. Against its earlier 4,585, the checkpoint reaches 0.47
and the restore 0.51; the targets are 0.5 and 0.6. The plain mount has 0.64 of `ldfs run` with 2 GiB and 0.44 with 0.5 GiB, against 0.7. About 0.1 s of
each job is its 128 opens, which the kernel runs one at a time, and its closes. All three targets are missed, and one core gains nothing under BBR.

## Not built

| Design | Why not |
|---|---|
| A submission ring in the shared region | It saves the `ioctl` and its `read`, about 4 of the main loop's 18 µs, but not the rank's wakeup (11 µs), and needs the descriptor table that [preload-library.md](preload-library.md) rejects. |
| Receiving a read straight into the region | The handover is gone without it, and the restore waits for the server. It would save one copy, an estimated 5 of 36 µs on one core, for a `recv` for each record. |
| Prefaulting a slot | Its first use costs 54 µs a record and its release 18, once for each process. `MADV_POPULATE_WRITE` left 50 and 14. |
| The rank's checksums for lists | No handover is on their critical path, and on one core the same work would only move. |

[experiments/mount-handovers.patch](experiments/mount-handovers.patch) applies to 8a604ac, and has the switches and the benchmark script.
