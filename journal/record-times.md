# Times of records in the log

## Problem

The log stored no time. Times were in memory, and in a file that each shard saved once a second without a sync. After a restart of all members the code guessed, and both guesses were wrong somewhere:
"older" let a delayed write roll back a younger one ([N16](bugs/N16-write-that-starts-in-an-outage.md)), and "younger" refused a sole writer ([N27](bugs/N27-estale-for-a-sole-writer.md)).
[The conflict rule](conflict-rule.md) argued that only wall clocks could separate the cases. That held only for a log without times.

## Options

| Option | Result |
|---|---|
| Delete the exception for calls that start in an outage, and nothing else | Fails each overwrite that starts in an outage (`DisjointOverwriteTest.Starts*`). |
| Sync the file of ages before each acknowledgement | A second sync for each batch. Not built. |
| Wall clocks | A step of the clock brings back old data. Not built. |
| Log the leader's clock once a second, and let clients read it in lease renewals | Needs periodic writes and a third clock in each client. Not built. |
| **Times in each log header, and the leader extrapolates a server's last clock** | Chosen. No further write, sync or message. |

The leader already gets each server's clock in its heartbeats. So it can tell a rebooted server what its former clock would read now, and the server converts the times of its records. Clients need nothing new.
A clock's id now outlives the process, so a client's bounds on it also survive a restart.

A snapshot cannot keep a time for each record. It keeps 256 for each group, and drops an entry only between close neighbours. A dropped entry makes a record look younger, never older.

`tests/models/record_times.pml` has 460,970 states and no error. Five variants each fail: the former exception, a missing time that counts as old, unsynced times, no clock id, and no link through the leader.

## Cost

- 24 bytes for each log entry, which is 0.05% of a record of 47 KB. The space that a server accounts for a payload's headers rises from 1/1,024 to 1/896 of it.
- About 0.1 µs for each record, and 40 bytes of memory until the next snapshot. `store_benchmark --stores 1 --record-bytes 256 --records 400000 --rounds 2` on tmpfs of a busy machine, in five alternating runs, took
  0.81 s (0.74 to 0.88) for the second round without times, and 0.86 s (0.83 to 0.96) with them. Both wrote the longer header, whose cost was not measured.
- Up to about 160 KB in each snapshot of a busy shard, and one snapshot each time an idle shard's idle time doubles.
- An overwrite or truncate that starts in an outage now gets `ESTALE` if all members reboot, the leader changes, the client has never read the primary's clock, and the old data is recent
  (`NewClientTest.OverwriteOfRecentDataNeedsAClockThatSpansTheOutage`). No clock links the two calls then.
