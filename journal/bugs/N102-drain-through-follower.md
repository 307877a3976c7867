# N102: a drain never returned through a follower

- **Found by:** an independent test of the operator's tools.
- **Symptom:** `ldfs server drain` waited for ever if its configuration lacked the leader.
- **Cause:** Since [N6](N6-removed-holders.md), a drain waits for the copy of the namespace. Only the leader knows its holders, so a follower counted every draining server as one.
- **Fix:** A follower asks the leader.
- **Rejected or failed:** Holders in etcd would be outdated while a new copy is written.
- **Cost:** One request for each status while a server drains.
- **Test:** `ManagerHistoryTest.EveryManagerReportsADrainedServerAsEmpty`.
