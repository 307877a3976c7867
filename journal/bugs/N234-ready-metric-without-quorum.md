# N234: a manager that was cut off from the others reported `ldfs_manager_ready 1`

- **Found by:** An independent test of the operator's tools. 0.3.0 has it too.
- **Effect:** No alert fired, and the restart of another manager then stopped the namespace.
- **Cause:** The metric showed whether the manager accepts connections. It does so without a quorum, to answer `status`.
- **Fix:** The metric is also 0 once the member has committed nothing for 5 election timeouts.
- **Cost:** None.
- **Test:** `test_two_managers_serve_after_a_network_fault[leader_link]`.
