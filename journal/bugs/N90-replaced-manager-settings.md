# N90: a replaced manager lost its settings

- **Found by:** an independent test of the operator's tools.
- **Symptom:** `ldfs cluster init` with a new address discarded `metadata_limit`, `lease_duration` and the timeouts in that `manager.toml`.
- **Cause:** The command wrote the file anew.
- **Fix:** It keeps every key but the name, the addresses and the data directory. An added manager gets the first one's.
- **Rejected or failed:** None.
- **Cost:** Comments in that file are not kept.
- **Test:** `test_replaced_and_added_managers_keep_the_settings`.
