# N227: the loss of the last two servers of a shutdown lost every group (partly open)

**Found by.** An independent test of the operator's tools. Release 0.3.0 has the bug too.

**Symptom.** Ten idle servers stopped one after another while a manager ran, and the last two did not return. `server remove --accept-data-loss` discarded all 160 groups after `SIGTERM`, and 60 after `SIGKILL`.
Only 3 or 4 had had both copies on those servers.

**Cause.** Each stop moved groups to spares, so the last two servers were the members of every group. Nothing recorded that their epoch had no write.

**Fix.** When the second to last server stops, the last is sealed for a read-only epoch. If it has not restarted and has no record, the entry keeps that proof, in the mark of [N84](N84-unmounted-disks.md).
Such a group is rebuilt from its holders. The original case then discards 3 groups after `SIGTERM`, and 32 after `SIGKILL`.

**Rejected.** Accepting a restarted member's proof: its disk may be old. Sealing a last member that is incomplete: it can serve no read, so the group would stop if its primary were only cut off from the managers.

**Open.** A group is still lost if one of the last servers had its complete copy, and no complete member saw that server stop; or if a small group was copied to both, and its holders were dropped.
If both stop at once, no fix exists: the remaining disks are the same whether or not a write was confirmed, so the holders' bytes could be old.
[N156](N156-copies-below-mount-points.md) rejected recording each epoch's first write in etcd. All of this needs the loss of `replicas` servers. The manual now says to stop the managers first, and what the command discards.

An independent check of this fix found that it does not survive `manager recover`: all 160 groups were discarded again. The mark is in etcd, but not in the servers' recovery journals.
Adding it changes their format, and a journal that missed the mark's removal would declare an epoch with confirmed writes empty. No fix was attempted.
The same check found two regressions, [N249](N249-recovery-refuses-remounted-disks.md) and [N250](N250-loss-accepted-too-early.md).

**Cost.** None known.

**Tests.** `StaggeredShutdownTest.LossOfTheLastTerminated*`, `EpochRulesTest.OnlyARunningMember*`, and `StaggeredShutdownTest.KnownFailureLoss*` for the rest.
