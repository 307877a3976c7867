# N5: the remedy for a rollback destroyed the current data

- **Found by:** independent tests of the managers and of the operator's tools.
- **Symptom:** A current data directory that was put back joined the outdated managers, and was deleted.
- **Cause:** A launcher joined any quorum without comparing its data.
- **Fix:** With the ranks of [N3](N3-stale-log.md), no manager joins a cluster that another manager outranks, and that cluster stops.
- **Rejected or failed:** None.
- **Cost:** None.
- **Test:** `test_one_current_directory_ends_a_refusal` and `test_running_outdated_manager_yields_to_a_recovery`.
