# N282: an upgrade of a `flock` hid the loss of the shared lock

- **Found by:** an independent test of the core. 0.3.0 has it too.
- **Symptom:** After a pause past its lease, a holder upgraded, wrote and unlocked without an error.
- **Cause:** An upgrade first releases the shared lock, and did so before the client had learned of the expiry.
- **Fix:** It first waits until the lock is known to be valid or lost, as an unlock does.
- **Cost:** None: the upgrade needs a manager anyway.
- **Test:** `LeaseTest.UpgradeReportsTheLossOfTheSharedLock`.
