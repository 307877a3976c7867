# N62: Over 64 MiB of lost payload in a group was never repaired

- **Found by:** an independent test of the storage
- **Symptom:** Health stayed `degraded` beside an intact copy.
- **Cause:** An entry without a chunk cost 384 bytes in a scan, so the reply to one repair exceeded the frame limit.
- **Fix:** Such an entry costs its length.
- **Cost:** None.
- **Tests:** `VerificationTest.ScanPageBoundsTheLengthOfLostExtents`
