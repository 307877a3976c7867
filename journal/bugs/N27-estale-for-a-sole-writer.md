# N27: ESTALE for a sole writer after a restart, and from a planned stop

Found by independent tests of replication and of histories.

## Symptom

1. A client overwrites bytes that another client wrote after its open. All servers restart during the call, which gets `ESTALE`.
2. Overlapping writers get it when a server stops that has relayed their connection since a short break of a link.

## Cause

1. The ages of records are in memory only, so after the restart the older write is not provably older.
2. A busy client kept its tunnel forever, and the end of a tunnel is a lost connection. The fix of N16 added the wait for a stopped server's ticket (N106).

## Fix

1. Each shard saves bounds on its records' ages once a second and at a planned stop (`WriteAgeFile`). After a restart it adds the time since the save, from `CLOCK_BOOTTIME` if the kernel's boot id is the same.
   A record of the last second before a kill still looks young, and after a reboot the outage is not counted.
2. A client probes the direct link once a second while it uses a tunnel. When that answers, new requests wait for up to 100 ms until no piece is in flight, and the client switches.

## What remains

An independent test overwrote another rank's data directly after a barrier, without a new open, and killed a server. The resends got `ESTALE`, as in 0.3.0: after 20 s the
margin for clock drift is 80 ms. Such a record cannot be told from one that followed the call's start. [N182](N182-failover-after-truncate.md) accepts that doubt for tombstones.
For data it would let a resend after a failover replace a younger acknowledged write. A write of 16 MiB or more through the C API now refreshes its fences first, and that test passes (3 of 3 runs).

No rule fixes every call. If the primary fails as the call starts, it answers no query, and no clock shows on which side of that start the record was.
So shorter calls and lists do not pay for that round trip. `DelayedPieceTest.KnownFailureFailover*` shows it.

## Failed attempts

Comparing a late bulk piece from its first transmission did not help: 11 of 48 ranks still failed, since the first pieces leave at once.

The others were not built. Stored wall-clock times would let a clock step bring back older data. Fences that servers push would fill the socket of an idle client.
A switch with resend reservations would hold a range for the 500 ms in which a ticket expires, and so delay other writers.

## Cost

One unsynced write of a few KiB each second for each busy shard. A long write takes one more round trip, of at most 100 ms.

## Test

`GroupRestartTest`, `LongOverwriteTest`, `TunnelTest.StopOfAFormerRelayFailsNoOverlappingWrite`, and `tests/system/test_sole_writer.py`.

## In 0.6.0

[The log stores the times of records](../record-times.md), and `WriteAgeFile` is deleted. The first case is fixed, and its test is no longer an expected failure. A resend with over 10 ms of clock error can still be refused.
