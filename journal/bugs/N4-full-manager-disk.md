# N4: a full manager disk counted as damaged

- **Found by:** an independent test of the managers.
- **Symptom:** A lagging manager started the cluster and lost a change, or all managers stayed down after space was freed.
- **Cause:** `std::filesystem::copy_file` reports a full disk as `EIO`, and any error exit of etcd counted as damage.
- **Fix:** The copy uses `sendfile`, which keeps the errno. After an exit of etcd the launcher probes for space. Without space it deletes the partial copy, names the cause and retries.
- **Rejected or failed:** None.
- **Cost:** If the best log is on a full disk, all managers wait for space.
- **Test:** `test_isolated_trial[full_disks]`.
