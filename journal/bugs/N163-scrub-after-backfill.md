# N163: A scrub did not scan what a backfill copied during it

- **Found by:** an independent check of the managers' fixes, by reading. The simulator reproduces it.
- **Symptom:** A primary on a replaced disk reported its group as verified, with 0 unrecoverable bytes, although it had just
  copied 1,000 damaged bytes from the only other copy. If the scrub skipped that source, nothing reported the loss.
- **Cause:** The server scanned its incomplete copy, waited for the backfill, and then reported that it was complete.
- **Fix:** It scans again if a backfill has ended since the scan began.
- **Cost:** A second scan of such a group.
- **Test:** `ScrubOfDamagedBackupTest.DamageThatABackfillCopiesDuringTheScrubIsALoss`
