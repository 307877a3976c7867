# N252: a first nonblocking lock waited for a rewrite of the namespace copy

- **Found by:** an independent check of [N162](N162-locks-of-old-manager-data.md), whose fix caused it.
- **Symptom:** `flock(LOCK_NB)` took 5 s instead of 0.3 s beside a frozen disk, or after a server's death with 400,000 files. By reading, it reaches the timeout at about 8 million files.
- **Cause:** The grant waits for the flush without a limit, and the flush includes the new copy.
- **Fix:** The grant [waits only for a revision](N162-locks-of-old-manager-data.md#the-remainder-closed-for-050), which the servers store apart from the copy. The former limit of 250 ms allowed two holders.
- **Test:** `LeaseTest.FirstLockDoesNotWaitForARewriteOfTheNamespaceCopy`.
