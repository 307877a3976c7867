# N276: ranks that open with O_TRUNC and set the size got ESTALE

**Found by.** A checkpoint of many ranks on real servers, without a fault. It is a regression of [N16](N16-delayed-resend.md): 0.3.0 succeeds.

**Symptom.** Each rank opened one file with `O_TRUNC`, and called `ftruncate` before the barrier. 300 of 400 ranks got `ESTALE`, and 837 of 1,000.

**Cause.** The two sizes conflict, so the calls took over 0.5 s. A delayed truncate failed behind any younger record, also one without data.

**Fix.** For each truncate and extension, the primary keeps a bound on the version of the file's last other record. A delayed truncate compares its start with the age of that one.
A barrier counts as a write, because it protects an append in another group (N22). Late truncates are unchanged.

**Failed attempts.** Taking that version from the index would scan all of a file's loaded extents for each extension. Keeping it only with the tombstone entries
of `WriteAges` still failed 85 of 1,000 ranks, because a smaller size removes those entries.

**Cost.** As in 0.3.0, a paused truncate can replace the size that a younger truncate or extension has set. It cuts no younger write.
An independent test showed one extending a file that had been emptied and rewritten meanwhile, also when it then got `ESTALE`: each group decides alone, and the size is their maximum
(`AppendRaceTest.KnownFailurePausedTruncateExtends*`). The fix was kept. That result needs a pause and loses no byte, whereas the old bug failed most ranks of a job without any fault.
Exempting only truncates to 0 would not do: 815 of the 837 failed calls set the larger size.

**What remains.** Only the primary knows the bound, for its epoch. A failover or handover during such calls still gives `ESTALE`: to 3,876 of 4,000 ranks in one run with a failover.

**Test.** `DelayedPieceTest.PausedTruncatePasses*` and `AppendRaceTest.*SparseFile`. `KnownFailurePausedTruncate*` shows what remains. Five runs of 400 to 4,000 ranks without a failover had no failed call.
