# N571: another user's refused renames delayed the owner's opens

- **Found by:** an independent test of access control.
- **Symptom:** Each open for writing took 1 s while another user repeated a rename onto that file, which failed with `EACCES`.
- **Cause:** A repeated rename marks its files as about to be removed. It did so before the check of the target's permissions.
- **Fix:** Only a rename that passes those checks sets the mark. Removals already checked first.
- **Cost:** None.
- **Test:** `ContendedChangeTest.RefusedRenameDelaysNoOpen`.
