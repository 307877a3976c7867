# K46: a dead client's locks stay while group 0 is not writable (open)

- **Found by:** a documented limit.
- **Symptom:** No other client gets the lock until group 0 is writable. After a leader change, a dead client that has had a lock blocks all new locks for as long. A recovery takes live clients' locks if another client's were expiring.
- **Cause:** A holder that reaches no manager keeps its lock while the expiry marker in group 0 is unchanged. The leader cannot tell that holder from a dead one. One marker serves all clients, so after a recovery a changed marker proves nothing about any of them.
- **Fix:** None. A dead client without locks no longer waits for the marker ([N13](N13-lock-stalls.md)).
- **Rejected or failed:** Passing the lock on without a change of the marker gave two holders ([N10](N10-expired-lock.md)). Without the marker, held locks would not outlast an outage of the managers.
- **Cost:** None.
- **Test:** `LeaseTest.LockStaysWhileTheDisksOfTheExpiryMarkerMayReturn` requires the wait. `LeaseTest.KnownFailure*` show the first and the last symptom.
