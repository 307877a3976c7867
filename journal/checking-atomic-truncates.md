# Checking atomic truncates and the overtaking window

**Problem.** The checker treated each stripe alone, because a truncate was one piece for each group. A
file with the old size and zeroed stripes passed it. So did a log that ended inside a record, and
nothing checked a file that had both appends and other mutations. The swarm never called `extend`.

**Options for truncates.**

- *A search over all orders* is exact, but one list has 64 concurrent pieces, and a failed call stays
  concurrent for ever. It serves only for files with at most eight mutations. Those are the only
  way to check appends beside truncates, since a failed append has no known offset.
- *Shared nodes* (chosen). A truncate is one node of the precedence graph of all stripes, and the size
  is one more stripe. It reuses the attribution and the order check, and stays n log n.

A first design gave a truncate one range in the file's own offsets. It would have raised false alarms:
a stripe omits the truncates that precede its first write, and attributes its zeros to the creation.
Each stripe therefore keeps its own ranges, and only the instants are shared.

A size query is two steps, because it is a maximum of samples: with writes to 2,000 and then to 1,000
it can return 1,000, which the file never had. Pieces and extensions have separate cells in the size
stripe. With one cell, P5 would order a failed write before a later extension to the same size, which
nothing promises.

**How much it finds.** Against an exhaustive search of 20,000 histories of 12 calls on three stripes, it raised no
false alarm, and missed 233 of 6,324 invalid ones; with partial truncates, 242 of 6,629. We did not
classify the misses; they include the sizes above, which the search rejects and the promise allows.

On the code before the atomic truncate, 70 of the swarm's seeds 0 to 199 failed, with these reports:

| Report | Count |
|---|--:|
| The file ends inside a record | 34 |
| `ESTALE` from a truncate or an extension | 16 |
| No order explains a race with appends | 14 |
| A size inside a record | 7 |
| No single instant of a truncate | 5 |
| Zeros in a range that a truncate had removed | 5 |
| A size that nothing explains | 2 |

The campaigns on real mounts found a truncate that failed and a partial record within 30 s.

**The window.** The promised bound of 0.5 s found nothing in 1,000 seeds with congestion on the old conflict rule, so
it could not show the stale write after 70 ms of packet loss. The simulator therefore narrows it from the history
alone: an earlier write of the same descriptor to the same stripe, with no restart or epoch change since,
bounds the client's error about the primary's clock. That gave 12 reports in seeds 0 to 399 on the old rule, and none
in 1,500 on the new one.

**False alarms**, each corrected in the checker:

- `ESTALE` with no competing write, when a small applied table had forgotten the first attempt, or when all
  members of the group had restarted since the open.
- `ESTALE` from a truncate of under 0.5 s without a failure. It had been resent on a delayed connection, and
  its window is then 10 ms.
- `ESTALE` from a write that a delayed connection had made late, and whose range a younger truncate had cut.
- `ESTALE` from a truncate after a failed write, which may be ordered after the truncate has started.
- A size query after an append that no read had returned yet.

**Faults found in the transactions**, in 11,000 seeds: a resent append reported a wrong offset once a later call had
replaced or cut its first bytes; a truncate got `ESTALE` after a failover although no write had followed it; and a stale copy of a truncate
to the current size, which needed no confirmation, was merged with a later truncate to a higher size and cancelled it.

**The job of 4,000 ranks.** On the old code the simulation had not finished the opens with `O_TRUNC` after 11 minutes and 12 GB, with
16 servers. With transactions and 32 servers they take 64 ms of virtual time, and the whole run 53 s. On real processes, 200 ranks got `ESTALE`
on the old code. A first version had 4,000 clients in 4,000 threads. On a machine that was already overloaded, it starved the servers
until the opens timed out, so the ranks of a host now share four clients. That run passed, in 2.7 s for the opens, 18.6 s for the checkpoint, 15.9 s for the overwrite and 11.7 s for the restore.

**A workload that did nothing.** The dishonest client listed the empty path instead of `/`, so it never sent a forbidden request.
The runner had listed its probes as never reached. CI now fails on that.
