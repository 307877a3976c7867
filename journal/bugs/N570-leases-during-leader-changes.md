# N570: a dead client's lease never expired while the leader kept changing

- **Found by:** an independent test of access control.
- **Symptom:** With a dead client and a new leader every 12 s, no lock was granted and no space returned.
- **Cause:** Each term counted the 20 s of an unreclaimed lease from zero.
- **Fix:** The leader stores how long each unreclaimed lease has been silent, after each quarter of its duration, and the next term continues from there. A reclaim removes that record before its reply.
  A new run of the managers discards all records, because a restored copy could have the silence of a lease that was renewed since.
- **Cost:** Up to four batched writes for each dead lease after a change of the leader. Live clients reclaim before the first one.
- **Limit:** A term shorter than 5 s adds nothing. A restart of all managers counts from zero, as [N577](N577-restored-managers-delete-an-open-file.md) requires.
- **Tests:** `LeaseTest.DeadClientsLeaseExpiresDuringLeaderChanges`, `SpaceReturnsDuringLeaderChanges`, `ReclaimResetsTheSilenceOfEarlierTerms` and `BackupRestoresNoSilence`.
