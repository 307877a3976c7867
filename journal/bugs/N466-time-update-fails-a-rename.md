# N466, N183: an update of a time failed a resent rename

- **Found by:** an independent test of the administration.
- **Symptom:** Write, close and rename gave `ESTALE` while one link between managers was broken. A removal or rename of a file that was being written or read could do so after any failure of a manager.
- **Cause:** A rename compares the revision of the inode's key, so that it spares a file that was opened for writing since. A report, a `close` and an update of the access time raised it too.
- **Fix:** These three store the previous revision in field 17 of the inode, and requests compare that. Any other change clears it. They also no longer wait for a pending removal.
- **Cost:** Up to 7 bytes in the inode of a written file.
- **Test:** `ModificationTimeTest.OnlyAnOpenForWritingFailsAResentRename`.
