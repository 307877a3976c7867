# N74: open files stop if the quorum is lost while groups move (partly open)

**Found by.** An independent test of replication.

**Symptom.** Two of three managers were killed during a drain, and a read of an open file timed out.

**Cause.** The leader sealed groups for 750 ms after its last renewal. Only a successor in etcd ends a seal.

**Fix.** A read of etcd confirms the quorum before each change of a working group. A group whose change is between that
read and its commit when the quorum is lost still waits for the quorum.

**Failed or rejected.** With the read between the probes and the seal, `BalancingTest.ThroughputRecovers*` failed on 10
of 16 seeds; before the probes, on none. Undoing a seal is unsafe, because a commit with an unknown outcome can take
effect later. Reads in a sealed epoch can be stale once a later epoch shares no member with it. A full fix needs an
intent in etcd that the servers can finish alone. They and a later leader would then have to agree on the end index
without etcd, which is a second consensus protocol; it was not built. A seal that still allows reads if the successor
keeps an old member is unsafe: the next change can drop that member before it learns of either epoch.

**Cost.** One shared read of etcd for each batch of planned changes.

**Tests.** `RemainingServiceTest.LeaderThatHasJustLostItsQuorumSealsNoWorkingGroup`.
`RemainingServiceTest.KnownFailureGroupThatIsSealedWhenTheQuorumIsLostWaits` shows the remainder every time, and
`test_open_file_works_after_the_quorum_is_lost_during_a_drain` is an expected failure for that race.
