# N13: locks timed out without cause

- **Found by:** independent tests of the managers and of recorded histories.
- **Symptom:** Locked writes timed out after two managers failed in turn, after `lease_duration` was raised, and long before their timeout after a pause of all nodes. After a leader change, a dead client without locks blocked new locks while group 0 was not writable.
- **Cause:** A client dropped its expiry marker if a new leader had not read it. The term was confirmed at the interval of the configured duration, not of the stored leases. A resend was cancelled if the lease's renewal was overdue. A new leader could not tell which leases had locks.
- **Fix:** The client keeps its marker, renews each second while it has none, and the leader uses the shortest lease. A piece waits for the renewal. etcd records each lease before its first lock, and only those need a change of the marker.
- **Rejected or failed:** The shortest interval alone failed the new test: the wait after a change of the marker used the longest lease. Each lease now has its own. Keeping the marker was not enough: the original case failed again when the first leader had not read it either.
- **Cost:** One etcd transaction for a client's first lock.
- **Test:** `LeaseTest.HolderKeepsItsMarkerIfANewLeaderHasNotReadIt`, `HolderGetsAMarkerThatTheLeaderReadsLate`, `LockedWriteOutlastsAPauseOfAllNodes` and `test_lock_failover.py`.
