# N227: the loss of the last two servers of a shutdown lost every group (partly open)

**Found by.** An independent test of the operator's tools. Release 0.3.0 has the bug too.

**Symptom.** Ten idle servers stopped one after another while a manager ran, and the last two did not return. `server remove --accept-data-loss` discarded all 160 groups after `SIGTERM`, and 60 after `SIGKILL`.
Only 3 or 4 had had both copies on those servers.

**Cause.** Each stop moved groups to spares, so the last two servers were the members of every group. Nothing recorded that their epoch had no write.

**Fix.** When the second to last server stops, the last is sealed for a read-only epoch. If it has not restarted and has no record, the entry keeps that proof, in the mark of [N84](N84-unmounted-disks.md).
Such a group is rebuilt from its holders. The original case then discards 3 groups after `SIGTERM`, and 32 after `SIGKILL`.

**Second fix.** After `SIGKILL`, the last member is often incomplete, so it gets no read-only epoch. Once another member refuses connections, the leader now seals it all the same, and stores the mark in the stopped epoch.
The original case then discards 3 or 4 groups in 5 of 7 runs, and 14 in the others. With the manager stopped first, so that nothing moves, 19 of 20 runs lose up to 4 groups, and one 12.
In 20 further runs, the groups that the last two servers shared were counted first. No run lost more than those, also where they were 12 and 14.

**Rejected.** Accepting a restarted member's proof: its disk may be old. Sealing an incomplete last member if the other is merely silent: the group would stop if its primary were only cut off from the managers.
[N156](N156-copies-below-mount-points.md) rejected recording each epoch's first write in etcd.

**Third fix.** Three cases remained, because the proof needed a running member at the end: the last two stop at once, the second to last loses power, or backfill has finished and the holders were dropped.
The proof now comes first. While a quarter of the servers in `replicas` or more domains are stopped, each new epoch starts with the mark and keeps its holders, and takes no record until its primary reports a request and the leader has cleared the mark.
An idle group therefore reaches the last servers with its proof. This is the rejected record of each epoch's first write, but only for clusters that have lost that many servers.
Leaving idle groups unmoved was not built: a client whose group has no running member could tell no server that it waits.

**Cost of the third fix.** In that state, the first write to each moved group waits for a heartbeat and a commit in etcd, and cannot proceed while the managers are down. Running holders keep their copies longer.

**Fourth fix.** A read or size query also made the primary report a request, although it needs no record. Now it does so only if it has to wait, since it may wait for a transaction. With a reader of all groups after each stop, 21 to 23 of 24 groups were lost besides those of the last two servers (4 seeds), and now none.
`SilentServerCausesNoSealOfAnIncompleteLastMember` had cleared the marks with a read, and now uses a write that times out first. The cost is that a group which was only read keeps its holders, and its first write needs a manager.

**No fix is possible for written groups.** A write that the last `replicas` servers have acknowledged is only on their disks. Once those are lost, the holders' bytes are old, and P3 forbids returning them. Refusing such writes would stop a cluster that has lost a quarter of its servers. Only the ranges that were not written could be saved, and no surviving disk says which those are.

**Open.** The managers' data is lost too; an independent check then lost all 160 groups again. The survivors' maps may have the mark, but the leader can have cleared it after they stopped.
Their disks are the same whether or not the last two confirmed a write, so their bytes could be old.

The same check found two regressions of the first fix, [N249](N249-recovery-refuses-remounted-disks.md) and [N250](N250-loss-accepted-too-early.md).

**Cost.** If a firewall rejects only the managers' connections to a primary, and no spare exists, its groups with an incomplete backup stop; before, they kept working.

**Tests.** `StaggeredShutdownTest.LossOfTheLast*`, `SimultaneousLoss*`, `RemainingServers*`, `HoldersServeNoOldBytes*` and `SilentServerCausesNoSeal*`; `EpochRulesTest.OnlyARunningMember*`; `StaggeredShutdownTest.KnownFailureLoss*` for the last case.
