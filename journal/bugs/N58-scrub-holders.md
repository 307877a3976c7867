# N58: Scrub skipped the copies on holders

- **Found by:** an independent test of the storage
- **Symptom:** A damaged holder stayed damaged after a scrub that reported no skipped copies.
- **Cause:** Routes list only members.
- **Fix:** Each reply names the members and holders, and the command visits those that it has not visited.
- **Cost:** None.
- **Tests:** `HolderDamageTest`, `test_scrub_visits_holders`. A first version damaged a snapshot of the holder and searched its log for the
  repair, which never appeared, probably because an ordinary snapshot came first.
