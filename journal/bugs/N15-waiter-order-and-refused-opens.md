# N15: waiters lost their order, and a refused open created its file

- **Found by:** an independent test of the managers.
- **Symptom:** A leader change reordered the waiters for a lock. An open that got `EMFILE`, `ENFILE` or `EUSERS` had created the file. `close` cleared a setgid bit that `chmod` had set after the last write.
- **Cause:** The queue was only in the leader's memory. The limits were checked after the create. The mount clears the bits when it records the time of the writes.
- **Fix:** A waiter gets its position and sends it with its reclaim; the new leader queues by it at the end of the grace period. An open with `O_CREAT` first checks the limits, and asks the leader if the client has no lease or its credential is near its share. If creates race for the credential's last files, the leader registers them from half of what the share leaves: 2 million files on an idle cluster. Only a race beyond that still refuses a created file. A mount's `chmod` that sets such a bit also records that time. For a `user` credential, the manager clears the bits unasked only if the attributes are those of the open.
- **Rejected or failed:** Unlinking the file after a refusal would not hide it from other clients. Registering each created file regardless of the quota would trust a flag of the client, and void the limit. An exact fix needs reservations in the lease protocol that outlast a change of the leader. None was built.
- **Cost:** One more round trip for a client's first create. A client that falsely reports its files as created can take seven eighths, not three quarters.
- **Test:** `LeaseTest.WaitersKeepTheirOrderAcrossLeaderChanges`, `NamespaceTest.UsersCloseClearsOnlySetIdBitsFromBeforeTheOpen`, `test_close_keeps_a_mode_that_was_set_after_the_last_write` and `CredentialQuotaTest.OneCredentialLeavesOpenFilesAndLocksToOthers`. `CredentialQuotaTest.RaceForTheLastOpenFileRefusesNoCreatedFile` covers the race.
- **Open:** `CredentialQuotaTest.KnownFailureLargeRaceRefusesCreatedFiles`. The race was not run on the real programs, whose limit of 16 million open files is no setting.
