# A sliding window from the rank

## Problem

A call longer than the 8 MiB slot was a series of blocking transfers. Each began with a copy during which nothing was in
flight, and ended with its slowest piece, during which the other servers were idle.

## Options

| Option | Why not, or why |
|---|---|
| Threads in the preload library, each blocked in one transfer | `pwrite` must work in signal handlers and after `fork`, and the library has only libc. |
| The mount reads the rank's memory with `process_vm_readv` | Needs ptrace permission, and moves the copy to the mount, which is the bottleneck of a full node. |
| A ring of eight 1 MiB parts | With 22 records in a part and one of 64 servers paused, 30% of the parts hold one of its records, so the ring stops after about 27 MiB. |
| **Transfers of 64 KiB or one piece, in a page allocator** | A paused server holds only its own transfers. One ioctl starts a set and reports a set. |

A call that fits the slot is still one blocking ioctl, since a window would only add system calls to it. So are appends and
lists that are not ascending, because the window keeps no order.

## A caller that dies between two ioctls

P5 used to follow from the kernel: a thread cannot exit while its request is in the mount. Now transfers run while the
rank copies. `kill(pid, 0)` succeeds for a zombie, and reading `/proc` for each piece is slow. So the rank holds a robust
mutex in the shared memory. The kernel clears its owner before the death is visible to anyone, and the mount's check is one load.

If the rank cannot learn that its transfers have ended, for example because another thread closed the descriptor, it unlocks
the mutex and never uses that slot again.

## What went wrong

- I rounded to stripes with a mask. Stripe sizes need not be powers of two.
- A test was 50 times slower in some runs. The process had an attachment to an earlier mount with the same device number, and
  after that one refusal the whole list went through the kernel. The call now attaches again.

## Measurements

An idle machine, 4 servers on tmpfs, one rank with calls of 64 MiB; three alternating runs, MiB/s. The host took the cores away in the
slowest new one. The client's batches and flow control changed in the same release, and are included.

| | Release 0.2.0 | Now |
|---|--:|--:|
| `pwrite` | 916 (916-939) | 1,204 (1,085-1,227) |
| `pread` | 1,283 (1,283-1,289) | 1,593 (1,403-1,676) |

With 6 ranks, lists of 178 records and the mount all on one core, a record took 62 µs. The rank's copy was 5 µs of that, and the kernel's
allocation and copy in `sendmsg` about 20, so that path was left as it is.
