# N281: a recovery skipped resumed servers, and deleted their files

- **Found by:** an independent test of the operator's tools.
- **Symptom:** Two servers were removed and resumed, and then held the copy of the namespace. They started 6 s late for `manager recover`, which succeeded without them. All 31 newer names and some of the files were lost.
- **Cause:** The recovery took the removed servers from the newest copy that had answered so far. That obsolete copy exempted the holders of the current one.
- **Fix:** A removal counts only if no journal has a later entry of that server. A recovery does not renew the entries of removed servers in the journals, so its repetition still omits them.
- **Limit:** If every server that answers has been down since before the resume, none can tell, as with a server that was added meanwhile.
- **Cost:** If the managers' data is lost again after a recovery, before they have written a copy, the next one needs `--without-server` for the removed servers.
- **Test:** `ManagerHistoryTest.RecoveryWaitsForServersThatAnObsoleteCopyListsAsRemoved` and `RepeatedRecoveryWaitsForNoRemovedServer`.
