# N155: a delayed call got `ESTALE` without a younger call

**Found by.** An independent test of the fixes of the write path. It is a regression: 0.3.0 gives no error.

**Symptom.** One client wrote a file and closed it. 0.5 s later another started writes that cross stripes, or truncates, and was
paused for 40 s. Near the end one server was restarted, while a third client wrote to another file throughout. 16 of 48 writes and
4 of 4 truncates got `ESTALE`. With 12 servers, a new open after the close did not help the truncates. Without the restart or
without the other traffic there was no error. No data was wrong.

**Cause.** The restarted primary has only the bounds of `WriteAges::list_bounds`, which understate an age by up to a fifth in a
busy group. `PieceWriter::handle_delayed_conflict` takes a record for younger if its understated age is more than
`kTicketLifetime` below the piece's delay. By reading: with over 8 primaries an open loads no fences, and
`Writer::record_truncate_start` reads them before `load_fences`, so a truncate conflicts with old data however recent the open is.

**Fix.** A process that joins a group copies the entries of `WriteAges` from a remaining member (`FetchAgesRequest`). It then knows the starts of
the last 1,024 calls, and the times of older records to 100 ms. A truncate takes the fences that its size query has loaded, unless it is delayed by then.

Tighter bounds in the epoch change were rejected. They would lengthen each failover, and give no call's start. So the old bounds still apply
after a restart of all members. Until the copy arrives, conflicts wait.

**Cost.** One message of up to about 150 KiB for each group that a server joins.

**Regression.** An audit of the tests found writes of over 3 s in 10 of 80 seeds of a saturated rolling restart, and none with 0.3.0. A new primary's conflicts wait for the ages,
and it copied one group from each source at a time. Its own groups now go first, four at a time: 3 of 120 seeds remain. Without any limit 1 of 80 did, but such a burst could delay heartbeats.

Later attempts removed one mechanism at a time. None removes the delay, and each protects a promise, so none was kept. With so few failing seeds, the differences may be chance.

| Removed | Seeds of 120 with a write of over 3 s |
|---|---|
| Nothing | 9 |
| The wait of conflicts for the ages | 7 |
| That wait and the copy of the ages | 3 |
| Grants for the resends after a conflict (N18) | 9 |
| The rules for delayed pieces (N16) | 5 |

**Test.** `SaturatedHandoverTest.KnownFailureRollingRestart*` restarts servers until a write takes over 3 s; it was not run on 0.3.0.
`AgeCopyTest`, `DelayedPieceTest.RestartOfThePrimaryFailsNoPausedTruncateOfOlderData`, `RestartedPrimaryKnowsThatALaterRecordIsFromAnOlderCall`, and
`WriteAgesTest.CopiedEntriesGiveTheAgesOfTheirSource`.
