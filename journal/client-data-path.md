# The client's data path

## Problem

A client has to survive a failover within a few round trips, never resend to a server that is merely busy, and stay small
enough for 4,000 of them to run in one simulator. The checkpoint's call is one synchronous 47,008-byte write.

## Decisions

**Every request waits for an active primary.** The ordering rules need this only for a first transmission. Applying it to
resends, reads and size queries too left one retry loop (`RoutedRequest`), and a primary that has not yet got the map is polled
with a fence query instead of with payloads. It costs one round trip on a new connection and after a failover.

**Short route polls that rotate.** One long poll on a fixed server needs its own liveness detection, and never ends on a server
that is cut off from the managers. Polls of 200 ms that move to the next server each time need neither. In the simulator, with
round trips of at most 0.4 ms, a write reaches the new primary less than 2 ms after the servers have the map. A first version
counted a poll as unanswered if its reply was late, which would have sent a saturated cluster's clients to the managers; now any
reply counts.

**Silence is counted in checks, not in elapsed time.** Otherwise a client that resumes from a pause finds every connection dead.

**A live former primary gets 200 ms to answer.** Resetting its connection at once would make the pieces for its other groups late.

**No window across calls.** The first design had one. A dead group's pieces would fill it and stall the healthy groups, and it
bounds no memory, since payloads stay in the callers' buffers.

**Payloads are not copied.** An attempt that gets no answer resets its connection before the call returns, which the ordering
rules ask for anyway, so nothing refers to the buffer afterwards (W14). The direct route copies once: a slow backup's queue may
outlast the call, and resetting that connection would hurt the pieces for which the backup is the primary.

**The ticket wait and the timeout.** An unanswered ticket must expire (500 ms) before the call fails. Refusing every ticket that
would outlast the deadline makes overwriting impossible with timeouts below 500 ms, so only calls with 2 s or more do that.

**Reads repeat whole pieces.** Reading only the hole again would tear a write that spans old data and the hole. A first version
compared tombstones per piece. The simulator found two pieces of one group on both sides of a truncate, which returned zeros up
to the old size; they are now compared per group.

**`extend` uses the group's newest tombstone as its fence.** The session's fence can name an uncommitted write that the size query
did not see, and the zero byte would then replace it.

## Who runs the event loop

The calling thread does, unless another already is. A synchronous call makes four system calls: `epoll_wait` without blocking,
`sendmsg`, `epoll_wait` and `recv`. The first one is deliberate. It finds resets that arrived while the client was idle, which
would otherwise turn the next first transmission into a resend, and an overwrite after a server restart into `ESTALE`.

Rough figures, from single runs on a shared machine with 32 cores and 4 servers on tmpfs:

| Calls of one client | Load average 144 | Load average 19 |
|---|---|---|
| CPU for a 47,008-byte write, the caller drives the loop | 27 µs | 61 µs |
| The same through `ldfs_submit` and `ldfs_wait`, which wake a second thread | 53 µs | 81 µs |
| 256 MiB writes and reads | 0.6 and 1.1 GB/s | 1.9 and 2.4 GB/s |
| 4 MiB writes and reads from 8 threads | 0.8 and 1.7 GB/s | 2.2 and 2.6 GB/s |

For large calls the profile is the kernel's page allocation and copies, then CRC32C at 8%. Several loops for each client would
lift the limit of one core, at the price of several connections to each server; that was not built.
