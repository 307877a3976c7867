# N81: unlocking a lost lock revived the writes under it

Found by an independent test of the core.

**Symptom.** After `LOCK_UN`, records of an earlier `ldfs_submit` replaced the next holder's data.

**Cause.** A call checked its description's present locks, and none counted as valid.

**Fix.** `LockLoss` fails every call or list that started before the release of a lock that was not known to be valid. Failing them on any release was rejected, since threads that share a descriptor unlock during each other's writes.

**Cost.** Such a call also fails if the lock turns out to have been valid.

**Tests.** `test_unlock_of_an_expired_lock_fails_the_running_write`.
