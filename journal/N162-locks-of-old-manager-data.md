# N162: old manager data gave a lock two holders

- **Found by:** reading the code for [N9](N9-partitioned-removal.md); reproduced in the simulator.
- **Symptom:** The managers accepted an old disk that lacked no change of the namespace. They granted the lock of a holder whose lease that disk lacked, and a paused holder got its expired lock back.
- **Cause:** The servers' positions covered no change of the leases.
- **Fix:** A lease's first lock request, and the expiry of a lease with locks, write a key of the servers' copy. The leader flushes it before it grants a lock, so the servers refuse older data. If that takes over 250 ms, it proceeds, and the protection starts when the flush ends.
- **Rejected or failed:** An unbounded wait would block the client's renewals during a long rewrite of the copy, and expire its lease. A full grace period after each restart would delay all locks by 20 s, and would not stop an expired holder.
- **Cost:** One batched flush for a client's first lock.
- **Test:** `LeaseTest.BackupThatLacksTheLeaseOfAHolderIsRefused` and `BackupRestoresNoExpiredLock`. `LeaseTest.KnownFailureBackupLacksAHolderThatNoServerHasSeen` shows the remainder.
