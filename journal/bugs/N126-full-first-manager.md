# N126: one full manager kept the others from starting

- **Found by:** an independent test of the operator's tools.
- **Symptom:** After a power cut, no manager served if the one with the best log had no space for its second copy.
- **Cause:** Since [N4](N4-full-manager-disk.md) that manager retries instead of counting as damaged, and the others waited for it.
- **Fix:** It reports that it is full, and then ranks by its last write, committed or not. Any log that has this write starts instead.
- **Rejected or failed:** Ranking by its last committed write is the rule that lost a change in N4.
- **Cost:** If only the full manager has the last write, all wait for space.
- **Test:** `RecoveryRuleTest.SkipsAFullManagerOnlyIfAnotherHasAllItsWrites`.
