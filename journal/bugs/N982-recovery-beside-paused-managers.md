# N982: `ldfs manager recover` beside paused managers damaged their etcd data

- **Found by:** an independent test of the operator's tools, in 3 of 3 runs.
- **Symptom:** Two managers were paused, while their etcd members kept running, and manager-0 was dead. The recovery on manager-0 failed with `etcd key "head" does not match the token`. Once resumed, the other two reported damaged data, and the cluster stayed unavailable until a second recovery. No file was lost.
- **Cause:** The command refuses only managers that answer. Its new member had the peer URL and the cluster token of the member that had created the running cluster, and therefore the same etcd cluster id. So the members exchanged raft messages.
- **Fix:** Each recovery uses a random token. The paused managers then have another cluster, whose older ballot the servers refuse, as after a partition.
- **Rejected:** Refusing while a peer's etcd port accepts connections. That misses a peer that becomes reachable during the command.
- **Cost:** None. Clusters that different managers had created already had different ids.
- **Test:** `test_recovery_beside_paused_managers_does_not_join_their_etcd` failed in 3 of 3 runs without the fix. A variant that resumes the two managers, instead of restarting them, reached the health `ok` in 18 of 18 runs with the fix.
