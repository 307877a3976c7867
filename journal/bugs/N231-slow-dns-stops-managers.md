# N231: a silent name server stopped managers that are given by name

- **Found by:** An independent test of the operator's tools. 0.3.0 has it too.
- **Effect:** While the first of two name servers was silent, two managers of three elected no leader, and after a restart none served.
  They then took the timeout for damage ([N232](N232-start-timeout-taken-for-damage.md)).
- **Cause:** glibc asks the second server after 5 s. libcurl counts the lookup towards its connect timeout of 1 s and discards a late
  result, also for the local member. With that fixed, learners still failed: etcd's dial timeout of 1.5 s includes its own lookup.
- **Fix:** The gateway connects to the local member's listen address, and takes other addresses from the event loop's cache. etcd runs
  with `RES_OPTIONS=timeout:1 attempts:5`. A learner that exits before it has a log no longer blames the leader's database.
- **Cost:** Of several addresses of a peer's name, the gateway uses only the one that all other connections use.
  [N240](N240-slow-lookups-of-etcd.md) remains.
- **Test:** `test_two_managers_serve_after_a_network_fault[silent_name_server]`.
- **Regression:** An independent check of the fix found that a manager that listens on `[::]` did not start on a host without `::1`. It now
  connects to 127.0.0.1 (`EtcdMemberTest.ReachesTheIpv6WildcardWithoutIpv6Loopback`).
