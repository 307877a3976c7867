# N158: a timed-out `chmod` took effect seconds later

- **Found by:** an independent check of the managers' fixes, as a lead from reading the code.
- **Symptom:** The call failed with `ETIMEDOUT`, and then replaced the mode that another client had set.
- **Cause:** A manager runs a request again while it waits for servers, and after a conflict with another manager. It did not know the call's timeout.
- **Fix:** Each attempt of a modification carries the remaining timeout, and is not run after it. A transaction that is already in flight is conditional on the entry. A change of attributes also reads the manager's monotonic clock first, and carries its deadline on that clock, so a delay in the network counts too.
- **Rejected or failed:** Making attribute changes conditional on a revision, like removals, would make simultaneous callers retry quadratically. Closing the connection at a timeout would turn the client's other calls into resends.
- **Cost:** 8 bytes in each modifying request. One more round trip for each change of attributes and each close of a written file; two if it takes over 10 ms.
- **Test:** `ManagerHistoryTest.ChangeThatWaitsForServersHasNoEffectAfterItsTimeout` and `NamespaceTest.TimedOutChangeIsNotRepeatedAfterAConflict`. `ManagerHistoryTest.DelayedRequestReplacesNoLaterMode` delays the request.
- **On the real programs:** A proxy delayed an `ldfs_chmod` past its timeout and a later `chmod`. The later mode stayed; with 0.3.0 it was replaced (one run each).
