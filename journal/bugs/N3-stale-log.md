# N3: one stale log replaced two current ones

- **Found by:** an independent test of the managers.
- **Symptom:** After two interrupted restarts, an old or removed manager won the next restart.
- **Cause:** Logs were ranked by raft term, which each forced start raises by 1,000,000.
- **Fix:** `state.json` has the data's origin: the last ballot that a server quorum accepted, and the end of the log before any unconfirmed forced start. Launchers rank by those.
- **Rejected or failed:** On paper: ranking by revision, which an outdated leader raises too; and reserving terms, which does not help if every manager starts on old or empty data.
- **Cost:** One more write of `state.json` for each start.
- **Test:** `RecoveryRuleTest.ForcedStartsRaiseNoRankUntilTheServersAcceptThem`.
