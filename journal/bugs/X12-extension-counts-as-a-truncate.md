# X12: an extension counts as a truncate after a failure

**Found by.** An independent review of the known issues.

**Symptom.** A resent write got `ESTALE` while another client ran a `fallocate` or an append on the file, if the coordinator failed or one of its messages was lost.

**Cause.** The home group's stored state did not say whether a transaction was a truncate. A group that got the outcome from that state dated its tombstone as a truncate's.

**Fix.** The write id of the decision has the kind. An outcome without a truncate has `kNoTruncateDelay`, so its tombstone keeps only the time of the one that it hides.
If that id has expired from the applied table, the outcome still counts as a truncate, which errs towards the refusal.

**Test.** `TombstoneKindTest.RecoveredExtensionFailsNoLateWrite`.
