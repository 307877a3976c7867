# N85: one manager's `replicas` deletes copies

**Found by.** An independent test of the operator's tools.

**Symptom.** A manager with `replicas = 1` became the leader, and all groups had one copy within 5 s.

**Cause.** Placement used the leader's configuration.

**Fix.** Placement, health, the server quorum and the copy of the namespace use the count in the stored target table. The leader logs an error that names both values.

**Failed or rejected.** Refusing to lead would stop failovers for a typing error.

**Cost.** None.

**Tests.** `OperatorErrorTest.LeaderWithAnotherReplicaCountKeepsAllCopies` and `ManagerHistoryTest.ManagerWithAnotherReplicaCountUsesThatOfTheCluster`.
