# N262: status called a cut-off manager down

- **Found by:** an independent test of the managers under network faults.
- **Symptom:** A running manager that reached no other manager had the state `down`, with the advice to start or remove it.
- **Cause:** It waits 2 s for etcd before it answers, and the command waits only 1 s after the leader's answer. Every missing answer counted as `down`.
- **Fix:** A manager that has completed the handshake, but gives no status, is `unready`. The remedy names its log and its links.
- **Rejected:** Waiting for it would delay every status and each poll of a drain.
- **Cost:** A new value of `state`, which a manager that is rejoining etcd has too. The health is `degraded`, as before.
- **Test:** `test_status_does_not_call_a_cut_off_manager_down`.
