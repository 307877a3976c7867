# N289: the previous host of a replaced manager joined, or started a cluster (open)

- **Found by:** an independent check of the fix of [N258](N258-previous-host-of-a-manager.md).
- **Symptom:** Three cases on the real programs, in each of which the operator had started a replaced host again:
  1. Two previous hosts ran while the third manager restarted on an empty disk. One removed the etcd member of its successor, which rejoined after 2.5 s.
  2. One of two remaining managers had not restarted with the new addresses. The previous host and its successor then removed each other's members, 33 times in 20 s.
  3. Two previous hosts started an etcd cluster of their own beside an empty third manager that had the new addresses.
- **Cause:** It sufficed that one manager listed the joining address, and the start of a cluster compared no address.
- **Fix of the first case:** A manager joins only through one that lists its address. The other two cases remain.
- **Failed attempt:** A manager joined or started a cluster only if every manager that answered listed its address. That closed all three cases. But an independent test of it showed that one manager with an old `cluster.toml`, which had been down during a replacement, then kept all managers down after a power cut, in 4 of 4 runs, although the health had been `ok`. That needs fewer mistakes than this bug, which loses no data, so the change was undone.
- **To try:** Number the lists of addresses, so that the newer one wins. With three managers, no majority tells an old list from a new one.
- **Tests:** `RecoveryRuleTest.AManagerJoinsOnlyThroughOneThatListsItsAddress`. `test_two_previous_hosts_start_no_cluster_beside_an_empty_manager` shows the third case, as an expected failure.
