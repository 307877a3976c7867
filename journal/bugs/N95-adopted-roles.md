# N95: roles never return under a continuous load

**Found by.** Reading the code after `test_rolling_restart` had not settled in 120 s on an overloaded machine.

**Symptom.** Groups stayed `moving` for as long as a light load ran. The simulator reproduces that; that it caused the
one failure of the system test is inferred.

**Cause.** A new leader of a busy cluster takes every displaced role for its predecessor's relief of a slow server, and
kept it until the cluster was idle.

**Fix.** After 10 s without queues, the roles of a group return unless one of its targets was ever saturated.

**Cost.** None.

**Tests.** `PlacementConvergenceTest.NewLeaderReturnsTheRolesOfAServerThatWasOnlyAbsent`.
