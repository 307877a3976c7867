# Epoch changes, coverage and read-only epochs

## Coverage instead of a log position

**Problem.** A returning server may have an old disk image, a torn tail or a deleted segment, and a
spare has only the newest epoch. "My log ends at position p" cannot describe these.

**Options.** (1) Keep each group's log and replay it to a returning server. The log is compacted, so
that needs a second, full-copy path as well. (2) Let each disk state the *set* of versions that it
covers, and let extents merge by highest version in any order.

**Choice: 2.** Delta catch-up, full backfill, rebalancing and recovery from lost metadata are one
operation: scan a holder for the extents whose version is in the missing set. An old disk image
simply states an old set. A server decides by itself whether it is complete, so a manager's stale
belief can cost time but cannot make a server answer.

## A read-only epoch does not fix the end index

**Problem.** In the starting design every epoch change fixed the previous epoch's end index. Walk
through two servers and no spare: B stops; A is sealed with record k, which B never synced; the end
index becomes k; A's disk is lost; B returns. No disk covers k, so B can never be complete, and one
lost disk has made the whole group unreadable. That breaks P7. Found on paper.

**Options.**

| Option | Result |
|---|---|
| End the epoch at the survivor's commit index | Right if the survivor was the primary. A backup does not know what was acknowledged, so it would drop acknowledged writes. |
| Lower the end index later if the survivor is lost | A read may have returned record k in between, and a later read would not. Breaks P6. |
| Leave the end index open until a writable epoch can copy the tail | Safe. A surviving backup cannot serve the ranges of its undecided records. |

**Choice: the third.** To keep the undecided set small, the primary sends its commit notice before
it answers the client, so the set is normally just the writes that were in flight.

## Deleting a former member's copy

An order to delete can be delayed past a rejoin (R7), so there is none. A server deletes a copy when
its own map, whose entries never go back, lists it as neither member nor holder. One race remained:
a server takes a tail for a proposed epoch, restarts, reads the still-current entry, and deletes the
tail just before the new epoch counts it as a copy. Deletion therefore keeps the pending records of
the open epoch.

## Credits

A backup grants each primary cumulative byte credit, which is both flow control and a space
reservation. A first draft never took credit back. On paper, idle primaries then held three eighths
of a 256 MiB disk, the store saw free space and did not compact, and the one busy primary got
ENOSPC. Now all grants together aim at a quarter of the available space, and a backup recalls credit
that exceeds twice a primary's current share.

## Prepare waits only for its tail

With 64 saturated servers on one disk, an epoch change took up to 1.8 s. Prepare called `Store::sync()`:
the checkpoint in progress, another one (three durable writes in sequence each), and the whole log queue.
It now waits for the pending records of its own group. A survivor usually has them durable already, and a
spare needs one write. The rest may be lost in a crash without harm: the end index in the map commits the
records again, and holders are dropped only after a heartbeat reports the coverage as synced.

The seal before a read-only epoch keeps the full sync, because no end index stands in for its commit index.
So does the disk probe of a voluntary change, which runs before the seal and delays no write.

In one run afterwards, with 4,000 writers at a load average of 160, the change took 335 ms. Earlier runs ranged from
319 to 1,764 ms, so the firm evidence is the simulator's: with a spare whose writes take 500 ms, it takes under 600 ms.
