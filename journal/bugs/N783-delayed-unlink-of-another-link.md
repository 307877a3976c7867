# N783: a dead caller's unlink removed another link of its file

- **Found by:** an independent check of the fix of [N574](N574-delayed-namespace-changes.md).
- **Symptom:** Two checkpoints shared a file as a hard link. A delayed unlink arrived after the second had been published under the first one's path, and removed the file from it.
- **Cause:** A removal is conditional on the inode and its revision, which were the same for every link.
- **Fix:** The version of a file with several links includes a checksum of the link's directory and name.
- **Rejected:** A send time for removals, which costs each a round trip.
- **Cost:** A version that was read through another link costs one more attempt.
- **Test:** `DelayedChangeTest.ReplacesNoLaterChange/UnlinkThroughReplacedLink*`.
