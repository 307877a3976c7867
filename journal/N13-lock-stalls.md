# N13: locks timed out without cause (partly fixed)

- **Found by:** an independent test of the managers.
- **Symptom:** Locked writes timed out after two managers failed in turn, and after `lease_duration` was raised.
- **Cause:** A client dropped its expiry marker if a new leader had not read it. The term was confirmed at the interval of the configured duration, not of the stored leases.
- **Fix:** The client keeps its marker, and the leader uses the shortest lease. Still open: a dead client without locks prolongs the grace period while group 0 is not writable, and a locked write gives up before its timeout if all nodes pause.
- **Rejected or failed:** The shortest interval alone failed the new test: the wait after a change of the marker used the longest lease. Each lease now has its own.
- **Cost:** None.
- **Test:** `LeaseTest.HolderKeepsItsMarkerIfANewLeaderHasNotReadIt` and `test_lock_works_after_lease_duration_is_raised`.
