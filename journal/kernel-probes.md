# Probing the kernel instead of comparing its release

## Problem

The mount chose two behaviours by `uname`: discarded replies from 5.8 on, and the io_uring guard from 6.13 on. Vendor kernels backport the first, and builds of one
release differ in the second ([N188](bugs/N188-io-uring-guard-on-a-correct-kernel.md)). With an old release string on Linux 7.3, each `stat` replaced the sentinel by the real size.
On a correct new kernel, each read paid for a read of `/proc/TID/syscall` that only a faulty kernel needs.

## The probes

| Feature | Probe |
|---|---|
| Discarded replies | `statx` of the mount point. The mount invalidates the root inode, and replies with the size 1. A second `statx` with `AT_STATX_DONT_SYNC` shows whether the kernel took it. |
| `splice` through the page cache | A `splice` of one byte of a hidden file. The byte shows whether the request was a page read. |
| io_uring's offsets | A read of that file at the file offset, with and without `O_DIRECT`. |

Where `splice` bypasses the page cache, no page read can belong to a copy, so the mount reads no memory map and sets no fanotify mark.

## When they run

| Option | Result |
|---|---|
| At startup | Not built. The probe's open file could fail an immediate unmount with `EBUSY`. |
| On a private mount | Not built. It needs root or a second directory. |
| All at the first request | Rejected by reading. That request is often a create, which holds the root directory's lock, and the lookup of the hidden file needs it. |
| **The first probe at the first request, the others at the first read or write** | Chosen. The first needs no lock. The caller keeps the mount busy anyway. |

A probe that fails leaves the value that is safe on any kernel. If the mount itself may not create a ring, it assumes the fault, unless io_uring is absent or disabled for everybody.

**Not tested.** Only Linux 7.3 was available. It discards replies, splices through the page cache and advances its offsets; the opposite result of the last probe is tested with a mock.

**Tests.** `test_mount_kernel_probe.py`, `test_mount_io_uring.py`.
