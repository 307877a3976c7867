# Verification of whole chunks by the client alone

**Not adopted,** because it can disclose another file's data; see the cost below. The code is in [a patch](experiments/client-verified-reads.patch).

**Problem.** A restore computed each CRC32C twice: on the server after the disk read, and on the client. For a list with several ranges in one stripe, the
server also copied the bytes and computed a third.

A request now allows an unverified reply. After a mismatch the client repeats it without that flag, and the server finds the damage and repairs it as before.
The danger is a new checksum over unverified bytes, so the store skips the verification only if the whole read consists of large, whole chunks. Those are
neither cached nor copied together.

| Still verified by the server | Reason |
|---|---|
| Parts of chunks, small chunks, sliced reads | They get a new checksum. |
| Prefetches | The cache may serve a part later. |
| Reads from a backup | The client's second request goes to the primary, so the backup would not be repaired. |
| Reads that a mount verifies after the call | They can make no second request. |
| Scrub, compaction, backfill, repair | They never set the flag. |

Two servers with 4 AMD EPYC cores each on an idle virtual machine. Server CPU time in s/GiB; the median and range of four runs in turn.

| Restore | Before | After |
|---|--:|--:|
| Modelled device, lists | 1.47 (1.43-1.64) | 1.32 (1.21-1.37) |
| Single records, which are mostly prefetched | 1.98 (1.95-2.10) | 1.99 (1.98-2.05) |
| 1 MiB | 0.95 (0.84-1.04) | 0.85 (0.79-1.07) |
| tmpfs, lists | 1.83 (1.58-1.99) | 1.82 (1.68-1.95) |
| Virtio disk, lists, after `SIGKILL` | 1.71 (1.66-1.84) | 1.59 (1.49-1.65) |

Lists gain 7 to 10% where the processor has not just copied the bytes. All rates stayed within each other's ranges.

**Cost.** A client can now receive the bytes of a damaged chunk. If a disk has lost a write, those may be old data of another file. The client library discards them, but
the holder of a restricted credential need not use that library. No rate rose, so the change was reverted. It can return for credentials that may read every file.

## Not built: sending page references

`vmsplice` would save the send's copy, which costs about as much as the checksum. But the kernel does not report when it releases the pages, and on loopback an
acknowledged segment still refers to them from the receiver's queue. A buffer that is reused too early would show one client's data to another.
`MSG_ZEROCOPY` reports the release, but copies on loopback, so it needs a NIC to judge. The alternative is an acknowledgement of each reply by the client.
