# K79: damage to unused parts of etcd's database passes verification (open)

- **Found by:** a script that damaged managers at random ([etcd-integrity.md](../etcd-integrity.md)).
- **Symptom:** Each learner that received the database crashed. No answer was wrong.
- **Cause:** etcd's pages have no checksums. The managers verify only their own current records.
- **Fix:** None for the detection. A learner that crashes takes its next copy from another voter, and then makes the sender join again. A member that starts the cluster loads its database as a learner does, and counts as damaged if that fails. So the damage stays unnoticed until the next join or restart, and delays that.
- **Rejected or failed:** Rebuilding the database from its verified records at each start would take as long as a recovery. It was not built.
- **Cost:** None.
- **Test:** `test_a_leader_whose_database_no_member_can_load_is_replaced` covers the repair. `test_an_audit_finds_a_damaged_deleted_token` is an expected failure.
