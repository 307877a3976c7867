# N61: Scrub, status and `check verify` reported success over unreadable data

- **Found by:** an independent test of the storage and an independent test of the operator's tools
- **Symptom:** The scrub that found a lost index exited with 0, and health stayed `degraded` with all copies of a record
  damaged.
- **Cause:** A scan of what was left counted as verification, and heartbeats did not say whether damage could be
  repaired.
- **Fix:** A group is verified only by a complete member, an unrepaired copy fails the scrub, and unrepairable damage
  makes its group `unavailable`. `check verify` missed a vanished file, because the final read visited only the listed
  names. It now logs the listing, and the workloads log each path that they try to remove.
- **Cost:** A scrub waits for the backfill that it causes.
- **Tests:** `test_scrub_that_discovers_a_lost_index_fails`,
  `test_health_is_unavailable_until_unreadable_file_is_deleted`, `test_verify_reports_a_vanished_file`
