# N451: a successful `write` lost its bytes

**Found by.** An independent test of the clients' interfaces.

**Symptom.** Under `ldfs run` with an untraceable caller, `write` and `fsync` succeeded, and bytes were missing. A signal handler had written a record with the same first 32 bytes, or another thread had set `O_APPEND`.

**Cause.** The mount answers all but the last request of an announced call early. It took the handler's request for the call's first, and it discarded the call's state, with the counted bytes, whenever a request did not match.

**Fix.** The four parts:

- The state of a call whose thread lives is removed only after its counted bytes are durable (`store_counted_bytes`).
- A handler's write through the library ends the interrupted call's announcement, and renews it afterwards. So its record is durable when it returns, and the interrupted call keeps its pieces whole.
- A request that is shorter than any kernel would make the call's first one does not match. That covers a handler's short raw system call.
- `F_SETFL` does not end a running call.

**Rejected.** Blocking signals around the call would send a process's signals to another thread ([N173](N173-deferred-signals.md)). `RWF_DSYNC` as a mark of the announced call fails on descriptors with `O_DSYNC`, and would bypass profilers. Neither was built.

**What remains.** A handler's raw system call of 32 pages or more, with the same first 32 bytes, still returns before it is durable. The interrupted call then stores it, unless the process ends first.

**Cost.** Two more `ioctl` calls for a handler's write that interrupts an announced one. `WriteAnnouncement` has a new field, which an older library leaves 0.

**Tests.** `test_announced_writes.py`. Its expected failure `test_long_raw_write_of_a_signal_handler_is_stored_when_it_returns` shows the remainder.
