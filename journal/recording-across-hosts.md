# Recording histories across hosts

## Problem

Clients on up to 1,000 hosts have unrelated clocks and no shared directory, and may lose power. A
write that reached a server but not the log would make the checker report corrupt data.

## Options

None of the rejected options was built; they were rejected for the reasons given.

| Need | Rejected | Chosen |
|---|---|---|
| Order of calls | A shared counter: two more round trips for each call, which would thin out the races that the check looks for. Wall clocks: not trusted. | One round trip to a reference clock for each batch of 32 calls. |
| Logs that survive power loss | `fdatasync` before each call: it halves the load, and a destroyed host still loses its log. | Send the batch's plan to the collector before its first call. |
| Gathering the logs | Upload into ldfs: the evidence would depend on the system under test. | The same messages to the collector. |

A call's start is extrapolated only from the previous sample and its end only from the next. Using
the nearer sample for both would be tighter, but wrong when a virtual machine is suspended and its
clock stops.

The collector uses UDP with appends at an explicit offset. They are idempotent, so it has no state
for 4,000 clients, no connections to restore, and can be restarted at any time.

The cost: after a power loss the results of up to one batch are unknown, so an acknowledged write
among them is checked only as a failed one.
