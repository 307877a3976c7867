# N304: a write gets `ESTALE` after truncates that had timed out

**Found by.** Seed 52016437 of the swarm, in the mode `full_cluster`, with one server. It reproduces on commit 8a45084f.

**Sequence.** Truncates of one file keep timing out on the full cluster. A client opens the file 76 ms after the last of them has returned, and its first write gets `ESTALE` 223 ms later. No other call wrote or cut that range meanwhile. The history has no wrong byte.

**Probable cause, not confirmed.** A truncate whose call had failed was applied in the write's group only after the write had started, and then counted as a call that may be younger.

**In 0.6.0.** A tombstone now has the start of its truncate ([N425](N405-truncates-dated-by-their-arrival.md)), and never counts as data ([N400](N400-tombstones-count-as-data.md)). That removes the probable cause.
The seed passes, but its schedule has changed with the messages, so this confirms nothing.

**The same cause remained for markers.** A group dated a truncate's [marker](N402-truncates-exhaust-the-reserve.md) by the age in its request, which left out the request's delay and its repetitions. A scripted test gave the symptom: a truncate times out, a write starts, and the delayed marker refuses it.

**Fix.** The reply to the truncate's plan has the group's clock, and the coordinator states the start on that clock. After a failover between the plan and the marker, the age still counts.

**Test.** `FullClusterTransactionTest.DelayedMarkerOfAFailedTruncateRefusesNoLaterWrite`. Markers did not exist on commit 8a45084f, so the original seed's cause stays unconfirmed.
`FullClusterTransactionTest.KnownFailureDelayedMarkerRefusesALaterWriteAfterAReboot` shows what remains. A restart of the primary's process keeps its clock, and the write then succeeds.
