# N11: a partitioned follower expired live clients

- **Found by:** an independent test of the managers.
- **Symptom:** With a `lease_duration` of 4 s, 9 of 10 clients lost their unlinked files.
- **Cause:** The follower held a renewal for up to 6 s while it answered keepalives.
- **Fix:** A manager gives a renewal at most an eighth of `lease_duration`, over all attempts.
- **Rejected or failed:** None.
- **Cost:** With short leases, clients change managers sooner.
- **Test:** `ShortLeaseTest.PartitionOfTheClientsFollowerExpiresNoLease`.
