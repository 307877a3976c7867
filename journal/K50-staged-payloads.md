# K50: backups trust a writer's staged payload (open)

**Found by.** A review of the servers' input checks. The simulator reproduces it.

**Symptom.** On the `direct` route, a writer can make the copies of a file that it may write differ, so a read changes with a failover.
By withholding a payload, it delays the group's other writers by 200 ms.

**Cause.** A backup compares the staged bytes with the primary's record only by their CRC32C, which is linear. It waits for
`kStagedPayloadTimeout` before it gets a missing payload from the primary, and later records wait behind that one.

**Not fixed.** It needs a cryptographic hash of each payload, which was not built. The `forward` route stages nothing.

**Test.** `StagedPayloadTest.KnownFailure*`.
