# N461: servers reported writes only to the managers of their start

- **Found by:** an independent test of the administration.
- **Symptom:** After managers were added and the first one was stopped, a dead client's write kept the old time, and `get -r` kept the old contents.
- **Cause:** `WriteReporter` used the addresses of the configuration. Only `RecoveryService` learned those that the managers announce after their restart.
- **Fix:** It passes each new address on, and the reporter restarts a waiting report with it. `DiskServer` also uses the configured list, but only for the registration at its start.
- **Cost:** None.
- **Test:** `ModificationTimeTest.AddedManagersGetTheReports`.
