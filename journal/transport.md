# Receiving 47 KB frames from 4,000 connections

A 30 s checkpoint needs 2.1 GB/s into each server, which leaves one thread 22 µs for a record. An idle
connection must hold almost no memory, so it cannot own a receive buffer.

All figures are rough: they come from a 32-core virtual machine that was running other builds (load about
12). A throwaway program accepted 4,000 loopback connections from four processes, each with one 47,008-byte
write request in flight. It verified each payload's CRC32C, and replied after every 256 frames, as a group
commit would.

## Buffer pool

Freeing a batch of 47 KB buffers lets glibc trim its heap, and the next batch faults the pages in again.
`mallopt` would prevent that, but the client library must not change its application's allocator. So `Buffer`
caches blocks of 8 KiB to 16 MiB by size class. Three alternating runs of 2 s:

| Allocation | GB/s on one thread | Page faults |
|---|---|---|
| `malloc` | 0.77, 0.80, 1.08 | 259,000 to 327,000 |
| Pool | 2.19, 1.85, 1.34 | 0 |

With immediate replies the pool gave 2.09 GB/s from 4,000 connections and 2.70 GB/s from 256, one run each.
The largest items in the profile are the kernel's copy (16%), releasing a spin lock, presumably after waking
a client (10%), and CRC32C (5%). So the transport alone uses a thread's whole budget at the target rate, and
a server that needs this rate will probably have to receive on more than one thread.

The pool is shared, not thread-local, because disk workers allocate what the loop frees. It only ever tries
its locks, so a child of `fork()` cannot deadlock on it.

## One read for each frame

Reading the header and then the body takes two system calls, and a shared scratch buffer takes a second copy.
Instead the reader allocates for the size of the connection's last large frame, plus one header. Checkpoint
records are equal, so a frame lands in its final buffer in one read. A wrong guess costs one copy. An idle
connection then takes 1,030 bytes of heap. The two alternatives were not built.

## Stalled frames

Reserving a frame's memory on its header lets 32 clients that stall inside 4 MiB frames block a server.
Counting only the received bytes can deadlock, with the whole budget in incomplete frames. A deadline for the
whole frame would cancel every reservation under incast, just when the limit matters. So a reservation ends
only when its frame stops advancing. The cost: each budget's worth of stalled frames delays the queue once,
by up to 100 ms, and their received bytes lie outside the budget.

## Authenticating the server

All nodes of a site usually share one credential file, so a proof from the credential's secret alone lets any
client pose as a server. A signature would cost a verification on each of a client's 64 connections. An
X25519 agreement with one static key of the cluster costs a client one agreement for its whole session. A
server pays one for each new session: 90 to 125 µs for the whole accepted connection, or under 0.5 s for
4,000.

The first version kept the OpenSSL objects in thread-local variables. Those are destroyed before exit
handlers run, and applications flush files from exit handlers. They are now process-wide and never destroyed.
