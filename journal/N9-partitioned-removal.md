# N9: both sides of a partition served

- **Found by:** a documented limit, reproduced by an independent test of the operator's tools.
- **Symptom:** After `manager remove` on a partitioned manager, both sides acknowledged changes, and the minority's data won.
- **Cause:** Nothing outside the managers decided which side served.
- **Fix:** The ballots of [N1](N1-outdated-manager.md) and the flush of [N8](N8-undone-rename.md) let only one side acknowledge changes. After the partition, its data outranks the other's. The superseded side still answers lookups, locks and removals until it reaches a server; preventing that needs leases from the servers.
- **Rejected or failed:** None.
- **Cost:** That of N1 and N8.
- **Test:** `test_isolated_trial[current_minority]` and `[outdated_minority]`, with a real partition. `test_removed_manager_gives_no_stale_listing` is an expected failure.
