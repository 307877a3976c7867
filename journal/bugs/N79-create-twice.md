# N79: an exclusive create took effect twice

- **Found by:** an independent test of the core.
- **Symptom:** A client that unlinked each name as it appeared could unlink one name twice.
- **Cause:** A client registers a file with its lease only after the create. The leader deleted the unlinked file before that, and the client repeated the open.
- **Fix:** The leader keeps an unlinked file for 5 s from its creation, unless its creator has registered it. A creator that is later still gets `ETIMEDOUT`, and never creates again.
- **Rejected or failed:** Keeping all new files would delay the return of space. Storing the creator's lease in the entry would need no time limit, but changes the format of every entry.
- **Cost:** A new file that is unlinked around a leader change keeps its space for up to 5 s.
- **Test:** `UnlinkDuringCreateTest`.
