# N9: both sides of a partition served

- **Found by:** a documented limit, reproduced by an independent test of the operator's tools.
- **Symptom:** After `manager remove` on a partitioned manager, both sides acknowledged changes, and the minority's data won. After the first fix, a side that reached no server still answered lookups, locks and removals.
- **Cause:** Nothing outside the managers decided which side served.
- **Fix:** The ballots of [N1](N1-outdated-manager.md) and the flush of [N8](N8-undone-rename.md) let only one side acknowledge changes. After the partition, its data outranks the other's. A manager also [serves only](../../docs/internals/managers.md#which-data-is-current) for 3 s after all other managers, or enough servers, have confirmed it, and a side that starts without a manager waits that long. A removal that too few servers have needs a confirmation of all managers. No lease expires while the leader is unconfirmed.
- **Rejected or failed:** Always requiring servers would stop opens and removals while the servers are down, which work today. Requiring `replicas` domains even where the others are too few for a change would stop all reads in a cluster of two hosts that has lost one. So if the servers are split too, and neither side has `replicas` domains, both still answer lookups, locks and removals. While all managers answer, a leader that reaches no server still acknowledges removals from etcd alone; only the loss of all managers' data undoes them, and that loses no file.
- **Why the rest stays:** With one of two servers, each side sees exactly what it would see if the other side had been destroyed. In that case the majority must serve reads, and so must the side that ran `manager remove`. No message crosses the partition, so no rule can stop one side without stopping it after a real loss.
- **Cost:** While a manager is absent, opens, lookups, new locks and removals wait if fewer than `replicas` domains run and at least as many do not. A manager that starts while another is absent serves 3 s later. With that few domains and all managers, a removal takes up to 0.75 s.
- **Test:** `test_isolated_trial[current_minority]`, `[outdated_minority]` and `test_removed_manager_gives_no_stale_listing`, with a real partition. `ManagerHistoryTest.ManagersWithAnAbsentPeerServeOnlyWhileServersConfirmThem` and `RestartWithAnAbsentPeerOutlastsItsConfirmations`. `test_removed_manager_with_one_of_two_servers_gives_no_stale_listing` is an expected failure.

## The remainder, closed for 0.5.0

"Why the rest stays" is true, but it chose a wrong answer over a delay. A confirmation now needs a set of servers that intersects every quorum:
`replicas` domains, or all servers that are not removed. The former alternative, a quorum, is deleted.

- **Cost:** With a manager down and fewer than `replicas` domains running, the namespace waits until one returns or the lost servers are removed.
- **Rejected:** A majority of the domains would keep three hosts with three replicas serving after the loss of one. It does not intersect the quorum that
  accepts a new ballot, so a server that changes sides later confirms both for 3 s. It would need a timer for each server.
- **Rejected:** Letting the side with etcd's majority keep the old rule. A wrong `manager remove` followed by a wrong `server remove` then gives two serving sides.
- **Test:** `ManagersWithAnAbsentPeerNeedBothOfTwoServers`. The system test now expects that neither side answers.
