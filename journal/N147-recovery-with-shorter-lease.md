# N147: two lock holders after a recovery with a shorter `lease_duration` (open)

- **Found by:** an independent check of the managers' fixes.
- **Symptom:** A holder that was cut off or paused overwrote the next holder's bytes, if the recovered manager had a shorter `lease_duration` than the lost ones.
- **Cause:** The placeholder lease, and each adopted lease, get the new duration. A client still relies on the validity that the lost leader granted.
- **Fix:** None yet. The servers' copy should record the longest lease duration, for the placeholder and the adopted leases.
- **Rejected or failed:** No fix has been tried.
- **Cost:** None.
- **Test:** `test_recovery_with_a_shorter_lease_duration_gives_no_second_holder`, an expected failure.
