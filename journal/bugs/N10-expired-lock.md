# N10: an expired lock became valid again

- **Found by:** an independent test of the operator's tools.
- **Symptom:** After group 0 was lost and its disks returned, a former holder overwrote the next holder's data.
- **Cause:** `EIO` counted as a completed change of the expiry marker, but it is temporary until the loss is accepted.
- **Fix:** The change is retried until it succeeds or the group's `first_inode` excludes the marker.
- **Rejected or failed:** None.
- **Cost:** A dead client's locks stay while group 0 is lost.
- **Test:** `LeaseTest.LockStaysWhileTheDisksOfTheExpiryMarkerMayReturn`.
