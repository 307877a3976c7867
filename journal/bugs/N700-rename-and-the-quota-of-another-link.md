# N700: a rename within one directory got `EDQUOT` from another tree

- **Found by:** an independent test of quotas.
- **Symptom:** A file had a second link in a full directory. Renaming or replacing its first name failed with `EDQUOT`. With room there, the rename moved the file's bytes to that directory.
- **Cause:** A file counts at its first link. A rename removed that link, which promoted the other, and then checked the limits of the result.
- **Fix:** A renamed first link stays the first. A replaced file is charged before the check, as in an unlink.
- **Cost:** None.
- **Test:** `UsageTest.RenameWithinADirectoryIgnoresTheLimitsAboveOtherLinks`.
