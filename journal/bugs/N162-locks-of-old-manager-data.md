# N162: old manager data gave a lock two holders

- **Found by:** reading the code for [N9](N9-partitioned-removal.md); reproduced in the simulator.
- **Symptom:** The managers accepted an old disk that lacked no change of the namespace. They granted the lock of a holder whose lease that disk lacked, and a paused holder got its expired lock back.
- **Cause:** The servers' positions covered no change of the leases.
- **Fix:** A lease's first lock request, and the expiry of a lease with locks, write a key of the servers' copy. The leader flushes it before it grants a lock, so the servers refuse older data. Until then the lease's new locks are undecided, as in a grace period, and its renewals continue. A new leader repeats the flush. A leader that counts the servers as down, hung or full still grants locks, and the protection starts when they take the copy.
- **Rejected or failed:** A wait inside the request needed a limit of 250 ms, because it blocked the client's renewals. Waiting until every server quorum has the change was built, and closed the remainder. It stopped first locks while servers are down, which failed `HolderGetsAMarkerThatTheLeaderReadsLate` and a test of K46, so it was undone. A full grace period after each restart would delay all locks by 20 s, and would not stop an expired holder.
- **Cost:** One batched flush for a client's first lock. New locks also wait for a new leader's copy, about 8 s for each million files, and first locks for any rewrite.
- **Test:** `LeaseTest.BackupThatLacksTheLeaseOfAHolderIsRefused`, `BackupRestoresNoExpiredLock` and `FirstLockWaitsUntilServersHaveRecordedIt`. `LeaseTest.KnownFailureBackupLacksAHolderThatNoServerHasSeen` shows the remainder.
- **On the real programs:** With a paused holder, the manager restarted from a backup without its lease. A second client got `EIO`; with 0.3.0 it got the lock (one run each).
- **Why the rest stays:** If no server has recorded the lock, the restored managers and all servers are in the same state as if it had never been granted. So they must grant it again, unless first locks wait for the servers, which is the failed attempt above.

## The remainder, closed for 0.5.0

A lock never needed the copy of the namespace, only the revision in the servers' positions. `RevisionRecorder` now sends that alone to all running servers,
and waits without a timeout for a set that intersects every quorum. The position's file is preallocated, so full file systems do not matter, and no lock
waits for a rewrite of the copy ([N252](N252-first-lock-waits-for-the-copy.md)). The key `leases/locking_change` is no longer written.

- **Rejected:** `FlushLevel::kReplicated` for the old flush. It stops first locks on full file systems, and HDF5 locks each file that it reads.
- **Rejected:** Only the strict rule. With one of two servers down, it stops the restore of an HDF5 checkpoint. So one quorum suffices for a first lock
  if the leader has ever seen a server of every quorum accept its ballot. That set contains a server of each quorum that an earlier run used, so older data
  is refused before it reaches this condition. An expiry keeps the strict rule, because the reclaim of a restored lease waits for nothing.
- **Cost:** One sync on each server for each batch of first locks. First locks wait while `replicas` domains are down and fewer run, or if the leader has restarted since one of two servers failed.
- **Test:** `FirstLockWaitsWhileNoServerCanRecordIt`, `FirstLockWorksOnFullFileSystems` and `BackupGrantsNoLockThatOnlyTheAbsentServerHasRecorded`.
