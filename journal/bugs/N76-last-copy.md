# N76: the last of three copies serves no reads

**Found by.** An independent test of replication.

**Symptom.** After two successive failures, reads timed out although the third server was complete.

**Cause.** A read-only epoch had one member, and only a member can seal an epoch.

**Fix.** With three replicas it has two, which confirm each other's reads. If either fails or their link stalls for 1 s,
the successor has one.

**Failed or rejected.** A successor without a seal would need a stored list of unsealed members. [N195](N195-broken-link-without-a-spare.md) added one later.

**Cost.** A confirmation for each read in that epoch.

**Tests.** `RemainingServiceTest.LastOfThreeCopiesServesReads`, and the two tests after it.
