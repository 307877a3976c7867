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
