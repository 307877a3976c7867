# N12: renames failed on a healthy cluster

- **Found by:** an independent test of the managers.
- **Symptom:** A rename timed out while 128 clients reopened the file. Renames onto one name through two managers gave `ESTALE`.
- **Cause:** A rename is conditional on the revision that its client has read, and each open for writing or close raises it. A transaction that kept conflicting gave `EAGAIN`, so its next attempt counted as a resend, which may not read again.
- **Fix:** A repeated attempt that is refused flags the entry, and opens for writing and closes wait up to 1 s for the next attempt. A conflict gives `ERESTART`, which says that the attempt had no effect.
- **Rejected or failed:** Accepting a changed revision until the client's deadline would let a killed client's rename hit a reopened file. A flag in one manager's memory misses the clients of the others. Reading again after any refused resend could remove a second file once `ldfs manager recover` has lost the first result.
- **Cost:** One open waits 1 s if the renaming client dies between two attempts.
- **Test:** `NamespaceTest.RenameAndUnlinkCompleteWhileClientsReopenTheFiles` and `RenameSucceedsAfterConflictsWithAnotherManager`.
