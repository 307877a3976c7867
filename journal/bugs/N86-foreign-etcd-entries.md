# N86: a manager deleted entries that it had not created

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A start deleted `etcd-1.backup` and `etcd-ca.crt`.
- **Cause:** The clean-up tested only the prefix `etcd-`.
- **Fix:** It deletes only `etcd-NUMBER`.
- **Rejected or failed:** None.
- **Cost:** None.
- **Test:** `test_restart_keeps_other_entries_of_the_data_directory`.
