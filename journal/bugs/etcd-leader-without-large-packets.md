# The namespace stopped if the host of etcd's leader dropped large packets

- **Found by:** a black-box test of 0.4.0.
- **Cause:** etcd sends heartbeats and appends on separate connections. The small heartbeats and their answers kept the leadership, while no entry committed.
- **Fix:** The launcher already notices that its member commits nothing. If that member leads, the launcher stops it with `SIGSTOP` for four election timeouts.
  The followers elect one of themselves, and pre-vote keeps the former leader from disturbing them.
- **Rejected:** A transfer of the leadership, because raft completes it only when the successor has the whole log. Killing the member, because it could
  come back only as a learner, and a leader can also stall for its followers' sake. A pause is safe whatever the cause is.
- **Test:** `test_two_managers_serve_after_a_network_fault[leader_large_packets]`.
