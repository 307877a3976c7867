# N258: the previous host of a replaced manager displaced its successor

- **Found by:** an independent test of the operator's tools, by reading; then reproduced on the real programs.
- **Symptom:** When the old host booted again, it removed the etcd member of its successor and joined.
- **Cause:** A join compared only the names of the managers. No recovery waits for a voter at an address that the others do not list.
- **Fix:** A manager joins only if a running one lists its address.
- **Rejected:** Comparing whole lists of addresses would keep the unchanged managers from joining each other until all have the new list. Accepting any peer's list would let two old hosts admit each other.
- **Cost:** A manager whose address is only spelled differently, such as by name instead of IP address, also joins only after another has restarted with that spelling.
- **Test:** `test_previous_host_of_a_replaced_manager_does_not_join`.
