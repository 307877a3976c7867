# N465: a long read of an intact small file gave `EIO` after an accepted loss

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A read of 8 stripes of a file with one stripe failed, although a shorter one returned the file.
- **Cause:** A read asks the groups of all its stripes at once, and failed if any was lost, even one above the file's stripe bound.
- **Fix:** Such a piece counts as empty until the size query. That query fails if the group is below the bound, and a piece below the size is read again, so a real loss still gives `EIO`.
- **Cost:** A client that does not know the bound yet reports a real loss one size query later.
- **Test:** `LostGroupTest.ReadPastTheEndReturnsTheFile`.
