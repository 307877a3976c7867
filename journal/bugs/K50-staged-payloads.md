# K50: backups trusted a writer's staged payload (partly open)

**Found by.** A review of the servers' input checks. The simulator reproduces it.

**Symptom.** On the `direct` route, a writer can make the copies of a file that it may write differ, so a read changes with a failover.
By withholding a payload, it delays the group's other writers by 200 ms.

**Cause.** A backup compares the staged bytes with the primary's record only by their CRC32C, which is linear. It waits for
`kStagedPayloadTimeout` before it gets a missing payload from the primary, and later records wait behind that one.

**Fix.** The primary's record has a SHA-256 digest of a staged payload. A backup with other bytes gets the payload from the primary.

**Not fixed.** The delay. A backup cannot tell a withheld payload from a slow one, and a shorter wait would send payloads twice under load.
It is no longer than the delay that a writer can cause by saturating the server.

**Cost.** On the `direct` route, the primary hashes each payload for each backup, and so does that backup. The rate was not measured. The default `forward` route stages nothing.

**Test.** `StagedPayloadTest.BackupIgnoresAnotherPayloadWithTheSameChecksum`; `KnownFailure*` for the delay.
