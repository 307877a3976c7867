# N483, N541: `posix_fallocate` gives `ENOSPC` directly after `O_TRUNC`

- **Found by:** independent tests of the documented limits and of users' reports
- **Symptom:** A checkpoint of 60% of the space could not be allocated again for about a second after its truncate.
- **Cause:** A mount counts available bytes and garbage as free. A segment without live data was no longer reported as used, and becomes available only with the next snapshot.
- **Fix:** The heartbeat counts such segments as used, as the manual says.
- **Test:** `FullClusterTransactionTest.TruncatedDataCountsAsUsedUntilItIsAvailable`
