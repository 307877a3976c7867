# N289: the previous host of a replaced manager joined, or started a cluster

- **Found by:** an independent check of the fix of [N258](N258-previous-host-of-a-manager.md).
- **Symptom:** Three cases on the real programs, in each of which the operator had started a replaced host again:
  1. Two previous hosts ran while the third manager restarted on an empty disk. One removed the etcd member of its successor, which rejoined after 2.5 s.
  2. One of two remaining managers had not restarted with the new addresses. The previous host and its successor then removed each other's members, 33 times in 20 s.
  3. Two previous hosts started an etcd cluster of their own beside an empty third manager that had the new addresses.
- **Cause:** It sufficed that one manager listed the joining address, and the start of a cluster compared no address.
- **Failed attempt:** Asking the manager through which the join goes closed only the first case.
- **Fix:** A manager joins or starts a cluster only if every manager that answers lists its address.
- **Cost:** While the managers disagree about an address, neither host of that manager joins. If that manager has the newest log after a restart of all, they all wait. The message names the manager to restart. The documented replacement already waited for those restarts.
- **Limit:** A previous host that reaches only managers with the old addresses cannot know that it was replaced, so it must stay stopped.
- **Tests:** `RecoveryRuleTest.AManagerStartsOnlyIfAllPeersListItsAddress`, and `test_two_previous_hosts_start_no_cluster_beside_an_empty_manager` for the third case. The second case had no join in one run with the fix. It has no system test, because a late report would fail that.
