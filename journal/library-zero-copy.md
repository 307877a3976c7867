# Sends without a copy in the C library

## Problem

After [group requests](group-requests.md), copying into the socket and zeroing its pages had over a third of the library's samples in lists. The mount
already used `vmsplice`. The library did not, for two reasons: `splice` raises `SIGPIPE`, and the kernel may read the caller's pages after a failed call has returned.

## The checksum is not enough

The mount relied on the payload's CRC32C to refuse memory that was reused. But a record that ends with its own CRC32C has the same CRC32C whatever its
contents are. A device that read the next record from such a buffer, just before the reset, would send a valid write with the wrong bytes. This was found by reading, and never observed.

| Option | Result |
|---|---|
| `MSG_ZEROCOPY`, and wait for its notification | Loopback copies after all, so it gains nothing that can be measured here. |
| Wait until the socket's memory is released | Loopback and some drivers release the accounting before they read the pages. |
| A second checksum over a random prefix | It misses changes to the other records. |
| **A guard byte** | Chosen. |

The byte after borrowed ones is sent as a reference into a page that holds all 256 values. The stream inverts that page when it ends, which precedes the return of a failed
call. Whoever reads the payload later also reads a wrong byte of the frame. It needs no knowledge of frames, and no list of what is in flight. `MADV_WIPEONFORK` keeps a `fork` from
giving the process a copy of the page. One case is left to the CRC32C: a retransmitted segment that is still in a device's queue, after the guard's byte has arrived.

The library blocks `SIGPIPE` around `splice`, and consumes it after a short result.

## Gain

32 ranks write lists of 178 to the modelled device, alternately; every run is listed.

| Machine | Figure | Copy | Page references |
|---|---|--:|--:|
| Idle, 16 cores, 16 GiB | Library, s/GiB | 1.01; 1.11; 0.93 | 0.68; 0.57; 0.55 |
| | Servers, s/GiB | 1.77; 1.91; 1.61 | 1.39; 1.27; 1.32 |
| | MiB/s | 4,208; 4,027; 4,609 | 4,765; 5,800; 5,482 |
| Loaded, 6 cores, 12 GiB | Library, s/GiB | 0.55; 0.50; 0.56 | 0.49; 0.45; 0.44 |
| | Servers, s/GiB | 0.82; 0.76; 0.86 | 0.89; 0.87; 0.88 |
| | MiB/s | 2,441; 2,725; 2,430 | 2,342; 2,307; 2,293 |

The library saves 44% and 18%. The servers' figures move in opposite directions on the two machines. On loopback they copy from the sender's pages and free them, so
expect neither effect behind a NIC.

In an earlier series of 4 GiB, pipes of 128 and 512 KiB gave the same client CPU time (0.56, 0.61 against 0.55, 0.61 s/GiB; 0.87, 0.76 with copies). The library takes the
smaller one, because all pipes of a user share 64 MiB. Only loopback was measured.
