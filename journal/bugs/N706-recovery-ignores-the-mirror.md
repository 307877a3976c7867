# N706: a recovery undid a rename that the mirror had

- **Found by:** an independent test of the namespace journal.
- **Symptom:** The managers' data was lost. One member of the journal's group returned with an old disk, and the other with an empty one. The recovery lacked the later changes, although the mirror's server was intact.
- **Cause:** A restarted member's end counted as certain once the other members had answered, even from an empty disk. The mirror was read only for an uncertain end.
- **Fix:** The leader also reads the mirror whenever no member with a complete copy has run throughout. Each frame is checked against its predecessor, as for any undecided write.
- **Cost:** One more read in such a takeover.
- **Test:** `ManagerHistoryTest.RecoveryReadsTheMirrorBesideAnOldAndAnEmptyDisk`.
