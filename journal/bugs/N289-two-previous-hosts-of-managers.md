# N289: a previous manager host admitted another one

- **Found by:** an independent check of the fix of [N258](N258-previous-host-of-a-manager.md).
- **Symptom:** The previous hosts of two replaced managers ran while the third manager restarted on an empty disk. One removed the etcd member of its successor, which rejoined after 2.5 s.
- **Cause:** It sufficed that any running manager listed the address, here the other previous host, while the join went through the third manager.
- **Fix:** A manager joins only through one that lists its address.
- **Limit:** A current manager that has not restarted with the new list still admits a previous host. Two previous hosts can still start an etcd cluster of their own in this case, whose data the servers' revisions show to be outdated.
- **Cost:** None.
- **Test:** `RecoveryRuleTest.AManagerJoinsOnlyThroughOneThatListsItsAddress`. Two attempts at a short system test passed without the fix, because the case is a race.
