# Log writes from the receive buffers

Payloads of at least 128 KiB have since got [a layout that is the default](server-copies.md).

**Problem.** Each member copies every payload into an aligned buffer for `O_DIRECT`. [An earlier entry](disk-costs.md) left that copy, because the
log's layout would depend on addresses, which the simulator cannot replay.

## Design

Up to 511 zeros before an entry make its chunk's offset congruent to its address, modulo 512. A vectored write then takes the chunk's whole sectors
from the receive buffer; the headers and partial sectors are copied. Recovery searches for markers, so the format is unchanged.

| Question | Choice |
|---|---|
| Determinism | Every buffer over 8 KiB is aligned to 4 KiB, now also under AddressSanitizer. So the gap follows from the offset in the buffer. |
| Space | `get_record_cost()` has 512 bytes for each 32 KiB. It does so in every mode, since both ends of a replication link must compute the same credit. |
| The order of a batch | Gaps depend on the order by group, which is known only after the batch is taken. It is taken with the largest gaps, and then shrinks. |
| 4 KiB sectors | They keep the copy. Their gaps would average 4.4% of a record. `statx` reports the alignment. No such disk was tested. |

## Measurements

Two servers with 4 AMD EPYC cores each on an idle virtual machine; the median and range of four runs in turn. CPU is that of the servers in s/GiB.

| Checkpoint | Copy: MiB/s | CPU | No copy: MiB/s | CPU |
|---|--:|--:|--:|--:|
| Modelled device, lists | 2,275 (2,240-2,410) | 2.87 (2.80-2.96) | 2,876 (2,750-2,917) | 2.30 (2.21-2.39) |
| Single records | 2,099 (2,043-2,361) | 3.10 (2.79-3.30) | 2,433 (2,345-2,565) | 2.69 (2.44-2.74) |
| 1 MiB | 2,689 (2,291-2,944) | 2.37 (2.02-2.88) | 3,283 (3,070-3,727) | 1.88 (1.69-2.05) |
| Virtio disk, lists | 1,272 (1,125-1,340) | 2.92 (2.84-2.99) | 1,148 (1,121-1,283) | 2.63 (2.33-2.76) |
| Single records | 992 (917-1,087) | 3.42 (3.34-3.57) | 842 (820-855) | 3.36 (3.30-3.49) |
| tmpfs, lists; it never had the copy | 1,874 (1,527-1,976) | 3.66 (3.44-4.34) | 1,907 (1,739-1,924) | 3.61 (3.52-3.80) |

**The model gains 26%, but the only real disk loses.** A second series of three runs confirmed it: lists went from 1,205 to 1,110 MiB/s, and single
records from 944 to 763, with equally many requests to the device. I expected the disk's rate to stay.

A plain program that writes with 8 threads suggests that this device pays for each buffer of a request. On a loaded machine it wrote 2,200 to 3,100 MiB/s from
one buffer in huge pages, and 950 to 1,300 from 4 KiB pages. With two buffers for each record it lost about 10%, whether they were aligned to 512 bytes or
to 4 KiB. I then timed the servers with huge pages, which changed nothing: the allocator already used them.

So the mode is `disk_io = "zero_copy"`, and not the default. NVMe needs its own measurement. Where its driver sets `virt_boundary_mask`, the block layer
may split such a write into two commands for each record.

## Not kept

| Variant | Result |
|---|---|
| The loop calls `io_uring_submit()` itself, without the copy | Single records: 2,369 (2,325-2,434) MiB/s and 2.67 (2.52-2.68) in the model, and 834 (808-882) and 3.30 (3.27-3.51) on the disk. That is no gain, and a full device queue would block the loop. |
| One checksum pass for a payload over 128 KiB | Not built. The log still computes each chunk's checksum after the verification of the whole. A 47,008-byte record has one pass already. |
