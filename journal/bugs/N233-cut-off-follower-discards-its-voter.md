# N233: a manager without a link to etcd's leader discarded its intact voter

- **Found by:** An independent test of the core. 0.3.0 has it too.
- **Effect:** One link between managers failed for over 30 s, and then the leader died. The two others served nothing.
- **Cause:** A member that committed nothing while a peer had a quorum counted as hung. Its replacement, a learner, could not reach the
  leader either, so two voters were left.
- **Fix:** Only time in which the manager reaches the leader, on its client port and on its peer port, counts. That also spares a member right after a long partition.
- **Cost:** A member that hangs during a partition is replaced 60 election timeouts after its end.
- **Test:** `test_two_managers_serve_after_a_network_fault[leader_link]` and `[leader_peer_port]`.
