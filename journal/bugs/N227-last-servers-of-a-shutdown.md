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

**Open.** Each case needs the loss of `replicas` servers. The manual says to stop the managers first, and what the command discards.

- The last two stop at once. The remaining disks are then the same whether or not a write was confirmed, so the holders' bytes could be old, and no fix exists.
- The second to last has the complete copy and goes silent, as in a power cut. See the rejected seal.
- A small group was copied to both, and its holders were dropped. No other copy exists.
- The managers' data is lost too; an independent check then lost all 160 groups again. Adding the mark to the recovery journals cannot help. It is set when only the last server runs, so only that lost disk would have it.
  The survivors had stopped by then, and their disks are the same whether or not the last two confirmed a write.

The same check found two regressions of the first fix, [N249](N249-recovery-refuses-remounted-disks.md) and [N250](N250-loss-accepted-too-early.md).

**Cost.** If a firewall rejects only the managers' connections to a primary, and no spare exists, its groups with an incomplete backup stop; before, they kept working.

**Tests.** `StaggeredShutdownTest.LossOfTheLast*`, `HoldersServeNoOldBytes*` and `SilentServerCausesNoSeal*`; `EpochRulesTest.OnlyARunningMember*`; `StaggeredShutdownTest.KnownFailureLoss*` for the last case.
