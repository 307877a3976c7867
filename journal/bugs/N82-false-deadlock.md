# N82: a nonblocking upgrade gave another process `EDEADLK`

- **Found by:** an independent test of the core.
- **Symptom:** `F_SETLKW` failed with `EDEADLK` although no other process waited.
- **Cause:** A nonblocking request stays queued for 50 ms, and the leader could not tell it from a blocking one.
- **Fix:** A request says whether a call blocks on it. Only such an upgrade counts for a deadlock.
- **Rejected or failed:** None.
- **Cost:** None.
- **Test:** `LeaseTest.NonblockingUpgradeCausesNoDeadlock`.
