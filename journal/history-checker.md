# The history checker

## Problem

Decide whether millions of reads, writes and truncates of arbitrary byte ranges keep P1-P8, with no
false alarm, and say why when they do not. Failed writes may take effect at any later time, but P5
limits what they may replace.

## Options

| Option | Outcome |
|---|---|
| Search for a linearization | Exact, but exponential in the number of concurrent calls, and a failed write stays concurrent forever. Kept as the oracle of the unit tests, for 12 calls. |
| One register for each byte range between two write boundaries | Not built. With random boundaries a hot stripe has one register per byte, so a 47,008-byte read costs 47,008 steps. It also cannot see a piece that is torn at a boundary. |
| Compare each read with its candidates only | This is step 1. It misses a read that goes back to older bytes while the newer write is in flight or has failed, which is what a deposed primary returns. |
| Step 1, then narrow each call's interval by derived precedence constraints | Chosen. A sweep with a segment tree finds each lifetime's latest predecessor and earliest successor, so a round adds O(n) edges instead of O(n²). |

Against exhaustive search, on 20,000 seeded histories of 12 calls by 4 clients, in which calls act
up to 15 ms outside their intervals (`RandomHistoryTest`):

| Ranges | Invalid histories | Missed | False alarms |
|---|---|---|---|
| One 8-byte register | 12,143 | 0 | 0 |
| Runs of five 9-byte cells | 11,609 | 0 | 0 |
| Runs of five single bytes | 11,583 | 6 | 0 |

## Details that decide soundness

- **Do not decode tags from the bytes.** A one-byte write stores the byte that was already there
  once in 128 times. The old write's run then looks unbroken, and a decoder would report a lost
  write. So the log holds a lossless run-length encoding, and the checker matches it against the
  candidates; a byte that two candidates match constrains nothing.
- **Narrowing alone is not enough.** Two readers that see two concurrent writes in opposite orders
  narrow no interval. The constraints are therefore kept as a graph, and a cycle is a violation.
- **The end of a short read is a separate observation** from its data, because the size comes from
  other groups at other instants.
- **A trailing hole needs a piece that starts after it**, or a truncate. The first rule accepted any
  write that ends after the hole, which lets W11's zeros during an append pass.
