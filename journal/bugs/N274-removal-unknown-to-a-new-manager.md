# N274 (open): replacing one of two removed managers stopped the namespace

- **Found by:** an independent test of the operator's tools. 0.3.0 has it too.
- **Symptom:** The managers waited for the second removed one until its removal was repeated, as status advised.
- **Cause:** A restart omits a manager only if all that answer have recorded its removal, and the new one has an empty directory.
- **Fix:** None. The manual's procedure now has that step.
- **Rejected:** Ignoring managers without data. An emptied disk may have been the only one to know that the removed manager had returned, and that manager may have the newest data.
- **Test:** `RecoveryRuleTest.KnownFailureReplacementWaitsForAnotherRemovedManager`.
