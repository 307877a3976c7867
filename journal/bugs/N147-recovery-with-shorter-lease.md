# N147: two lock holders after a recovery with a shorter `lease_duration`

- **Found by:** an independent check of the managers' fixes.
- **Symptom:** A holder that was cut off or paused overwrote the next holder's bytes, if the recovered manager had a shorter `lease_duration` than the lost ones.
- **Cause:** The placeholder lease, and each adopted lease, got the new duration. A client still relied on the validity that the lost leader had granted.
- **Fix:** The key `leases/longest`, which the servers' copy includes, has the longest duration of any lease. The placeholder and the adopted leases get at least that. After an increase, validities and renewal intervals follow the previous value until `replicas` failure domains have the new one. An absent key means the default of 20 s, so a default cluster never writes it. A recovery without a copy knows only that default, so a client never relies on one renewal for more than 20 s.
- **Rejected or failed:** Refusing lock requests until the copy has the key would also refuse their renewals while servers are down. A flush in every term would delay locks after each failover by a whole new copy. Assuming the maximum of 1 h without a record would block locks and deletions for as long. None was built.
- **Cost:** One etcd key, and one read for each new copy. With a longer `lease_duration`, a client that has used locks still renews every 5 s, each time with a batched read of etcd. After a recovery, locks and deletions wait for the old duration if it is longer, and adopted leases keep it.
- **Test:** `test_recovery_with_a_shorter_lease_duration_gives_no_second_holder`, and `LeaseTest.RecoveryWaitsForTheLongestEarlierLease`, `RecoveryWithoutACopyGivesNoSecondHolder`, `AdoptedLeaseKeepsTheLongestEarlierDuration` and `HolderReliesOnNoDurationThatTheCopyLacks`.
