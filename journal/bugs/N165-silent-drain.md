# N165: A drain waited without saying why, and status named a drain that did not exist

- **Found by:** an independent test of the operator's tools, and an independent check of the core
- **Symptom:** With damage in all copies of a group, `ldfs server drain` waited for ever in silence. On a full cluster
  without a drain, status said that a drain waited.
- **Cause:** A holder keeps its copy until the members are free of damage, and no problem said so. The text for a
  blocked backfill always mentioned a drain.
- **Fix:** Status names each draining server that has such groups. While no group leaves, the command prints the
  problems, after 5 s and then at doubling times.
- **Rejected:** Dropping the holder: its copy may have valid bytes that a repair could not store yet.
- **Cost:** None.
- **Tests:** `test_drain_names_the_damage_that_it_waits_for`; the test of [K37](K37-replaced-disk-of-a-full-cluster.md) checks the other text.
