# Independent check of the promises

A model that wrote none of the code checked commit `89e0a84`. It found no broken promise.

## Runs

**Separate machines.** 3 managers, 5 servers, 4 client hosts and a collector without faults; two
copies, both payload routes, timeouts of 1 to 20 s. While 32 clients of `ldfs check` recorded:

- 56 power losses that dropped unsynced writes: 10 of all nodes, 5 of all servers, 11 of all managers;
- 24 partitions, 12 of them one-way, 9 pauses, and a server's wall clock moved by an hour;
- two servers destroyed, with `health: ok` in between, and one of them replaced;
- the leading manager destroyed and replaced, and another's disk wiped in a power loss of all nodes.

A second client, written for this check on the C API, kept and verified its own log. It reported both
files that were damaged on purpose in a rehearsal.

**One machine.** `ldfs check` ran beside 256 writers on 4 servers in tmpfs, through 72 kills, pauses
and restarts: with two copies, with three, under ThreadSanitizer, and with 16 KiB send buffers. Under
that load the socket threads did more than half of the sending.

## Results

| Promise | How checked | Result |
|---|---|---|
| P1 to P6 | `ldfs check verify`: 871,357 calls on separate machines, 451,659 on one | No violation, no unread byte |
| P7, P8 | The same record, across the lost disks | No `EIO`, no lost write |
| Acknowledged changes of names survive | Second client: 19,104 creates, 19,017 renames, 4,742 unlinks | All names and contents as expected |
| A checkpoint survives a power loss of all nodes, and a missing server | `bench restore`; SHA-256 against a copy on a local disk | Equal |
| Disjoint writes to a new file never get `ESTALE` | 44 checkpoints on separate machines and 157 GB on one, under faults, all restored | No error, no wrong byte |
| Open files work without managers | Second client for 33 s; two mounts | No error; `fstat` and `fsync` took the documented 3 s |
| Redundancy returns by itself | `status` after a server was destroyed, then a second lost disk | `ok` after 33 s; nothing lost |
| Copies agree | `ldfs scrub` at the end of each run | Nothing repaired, mismatched or skipped |
| A write or rename on a mount is visible on every node | 8,474 writes on two mounts, with and without the preload library, through 8 server kills | All read back; the longest took 0.13 s |
| Unsupported calls on a mount fail | Locks, `O_APPEND`, `mmap`, `sendfile`, execution, links, extended attributes, unlinked files | The documented errors |
| Access control | Three users on mounts; user, node, edited and foreign credentials; etcd without a certificate | Allowed and refused as documented |

**One delay is unexplained.** In a checkpoint on separate machines that began right after
`ldfs server remove`, the longest write took 5.3 s. None failed, and no node logged a warning. Ten
repetitions, one of them on other machines, stayed below 0.5 s. It may have been a stall of a machine,
but 5 s is also how long a client polls the servers for routes before it asks a manager.

## Reviews

| Commit | Finding |
|---|---|
| `89e0a84`, sends on socket threads | No race, reordering or lost wakeup found. A stream holds at most 8.5 MiB of unsent bytes, and servers peaked at 356 MiB. Clients' borrowed buffers never reach these threads, but only because no client's event loop has a listener. |
| `6f2c448`, `ENOSPC` in the simulator | Stricter than its parent: it only adds conditions. It still excuses some `ENOSPC`, which the test before `a3b5cfa` did not. Its upper bound is loose, because it compares one server's live bytes with the sizes of all files. |
| `e10b70a`, the power-cut test | As strict: `degraded` with no degraded group and exactly two live managers is the former `ok`. |
| `0281ed8`, the voter guard | Correct by reading, and the managers recovered from every power loss with it. No test reproduces the window that it closes. |

## Not checked

- On separate machines: three copies, five managers, mounts, and more than 13 hosts.
- Rolled-back, corrupt and full disks, torn blocks, and drift of monotonic clocks.
- A missing sync after an `O_DIRECT` write, because these machines keep such writes in a power loss.
- Reads with fewer live failure domains than copies, forged capabilities, MPI-IO, the package and its units.
