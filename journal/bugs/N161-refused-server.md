# N161: status did not say why an omitted server stayed down

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A server that `manager recover --without-server` had omitted returned, and was refused. Status said only to start it.
- **Cause:** It alone had seen the managers' last run. The reason for the refusal went only to its log.
- **Fix:** Status names such servers, and the remedy of an empty data directory.
- **Rejected or failed:** Admitting the server. Its position does not show whether its run continued the recovered one or forked from it, and a fork may have ended the same epochs at other indexes.
- **Cost:** None.
- **Test:** `ManagerHistoryTest.StatusNamesAnOmittedServerThatARecoveryRefuses`.
