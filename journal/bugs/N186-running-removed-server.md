# N186: status did not say that creates waited for a removed server

- **Found by:** an independent test of the operator's tools.
- **Symptom:** One of two servers was removed and started again. Creates timed out, and status was `degraded` without a problem.
- **Cause:** Since [N8](N8-undone-rename.md), changes need `replicas` domains of servers that are not removed. Status counted the removed one.
- **Fix:** Health is `unavailable` then, and the remedy is `ldfs server resume`.
- **Rejected or failed:** Storing the copy on removed servers. A server quorum and a recovery omit them, and could miss an acknowledged change.
- **Cost:** Release 0.3.0 created files in that state.
- **Test:** `ManagerHistoryTest.StatusNamesARemovedServerThatChangesNeed`.
