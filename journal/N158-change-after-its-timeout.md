# N158: a timed-out `chmod` took effect seconds later

- **Found by:** an independent check of the managers' fixes, as a lead from reading the code.
- **Symptom:** The call failed with `ETIMEDOUT`, and then replaced the mode that another client had set.
- **Cause:** A manager runs a request again while it waits for servers, and after a conflict with another manager. It did not know the call's timeout.
- **Fix:** Each attempt of a modification carries the remaining timeout, and is not run after it. A transaction that is already in flight is conditional on the entry. The timeout counts from the arrival, so a request that the network delays can still be late.
- **Rejected or failed:** Making attribute changes conditional on a revision, like removals, would make simultaneous callers retry quadratically. Closing the connection at a timeout would turn the client's other calls into resends.
- **Cost:** 8 bytes in each modifying request.
- **Test:** `ManagerHistoryTest.ChangeThatWaitsForServersHasNoEffectAfterItsTimeout` and `NamespaceTest.TimedOutChangeIsNotRepeatedAfterAConflict`. `ManagerHistoryTest.KnownFailureDelayedRequestReplacesALaterMode` shows the remainder.
