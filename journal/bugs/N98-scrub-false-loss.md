# N98: Scrub reported a loss of bytes that had a valid or a newer copy

- **Found by:** a run of the full test suite, once, in `test_history_under_random_faults_keeps_every_promise[0]`
- **Symptom:** The scrub after a round of faults reported 32,810 unrecoverable bytes. The trial also said that its final
  read had missed 38.7 MB. That is only a consequence: a trial whose scrub fails never starts the final read.
- **Cause:** Each of these repeats in the simulator, and none loses data. The logs of that run are lost. A repetition
  under load failed alike in 1 of 17 runs, on the corrupted server while it was slow and others stood in for it, which
  fits the first.
  1. A repair asks for the damaged version, and counted it as lost unless the local store had replaced it. A holder
     gets no new writes, so it keeps versions that the members have overwritten or truncated. Since N58 a scrub visits
     holders. This has the widest window.
  2. The same on a backup, while the overwrite is committed on the primary and still pending on the backup.
  3. One failed request counted as a loss, such as the first use of a connection to a server that has lost power.
- **Fix:** The reply to a repair names the superseded parts: those whose version is in the peer's coverage, and which
  the peer lacks. They count as no loss, and a read of them is repeated. A scrub tries the rest three times.
- **Second symptom:** Another of those runs failed with "1 groups have no copy that can be verified" at health `ok`. A
  scrub visited each copy once, so it could meet a moving group's new member before its backfill, and the old one after
  it had become a holder. It now revisits unverified groups and unrepaired copies for 10 s.
- **Rejected:** Installing the newer version. A backup would expose a part of a record before its commit.
- **Cost:** 200 ms for each page of a scrub that has lost bytes. A scrub that fails for another reason takes 10 s longer.
- **Tests:** `ScrubOfDamagedBackupTest`, `test_scrub_revisits_groups_that_had_no_complete_member`
