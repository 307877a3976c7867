# K39: the last copy withholds the writes whose commit it has not seen (open)

**Found by.** Reading the code. The simulator reproduces it.

**Symptom.** With fewer live failure domains than `replicas`, reads of a range wait for the failed primary if it was being
written, or had just been acknowledged.

**Cause.** The backup has the record but no commit notice. If the write was acknowledged, the old bytes are stale. If it was
not, the new bytes may be on this disk alone, and would vanish with it after a client has read them. The backup cannot tell
which.

**Not fixed.** Without a spare, the notice already leaves before the reply, so the window is one network delay. Two prototypes ran in the simulator:

| Prototype | Result |
|---|---|
| The last copy commits and serves its pending records. | The read succeeds. But a read returned a failed write, and a later read the older bytes, after the backup's disk was lost and the primary had returned. That breaks P6 with one lost disk. 300 random seeds did not show it. |
| The same, and the primary forwards a record only after its own sync. So each record of the backup is on both disks. | The read succeeds, the case above is right, and 300 seeds pass. A single write on two servers takes 0.75 instead of 0.64 ms with disk operations of 0.1 ms, 2.5 instead of 1.5 ms with 1 ms, and 20.5 instead of 10.6 ms with 10 ms. |

The second was dropped, because by reading it is not safe yet, and every write of a cluster with two failure domains would wait for two syncs in a row. It still needs:

- A mark in the group's entry that says in which order an epoch writes, since a spare can come and go.
- A replacement for the rule of [K32](K32-undecided-tail.md), which ends an epoch at the primary's commit index. It could discard a record that a cut-off backup has served.
- An order among the backups, with three replicas.

**Rejected without a trial.** Committing the backup's end index in etcd: after the loss of that disk, the primary's copy would be incomplete, although it has every acknowledged write.
Copying the tail to another disk first: without a spare, that disk is in the backup's failure domain. Waiting until the backups have stored the notice: that is a second round and a second sync.

**Tests.** `RemainingServiceTest.KnownFailureLastCopyWithholdsAWriteWhoseCommitNoticeIsLost`. `LastCopyServesNoWriteThatTheLossOfItsDiskWouldUndo` fails on the first prototype.
