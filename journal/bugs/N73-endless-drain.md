# N73: a drain never ends

**Found by.** Independent tests of the cluster under network faults and load. An independent test of the operator's
tools.

**Symptom.** Beside a substitution the map changed 14 times a second without end. With two racks, a drain filled the
rack's other server and waited.

**Cause.** A substitute in the failure domain of a new target displaced that target, and the reverse. The check of a
drain summed all free space. A target behind a broken link kept the draining member in its group.

**Fix.** Such a substitution ends. The check counts by failure domain, only running servers, and without the part that
backfill leaves free. A spare replaces a draining member if the target cannot join. A refused drain of several servers
resumes those that it had started.

**Failed or rejected.** A simulated drain onto a saturated slow host was too slow for a test even with the fix, so a
unit test covers that rule.

**Cost.** A drain can be refused while another server is down.

**Tests.** `RoleBalancerTest`, `DrainCheckTest`,
`PlacementConvergenceTest.DrainFinishesDespiteABrokenLinkBetweenNewTargets`,
`test_refused_drain_of_several_servers_drains_none`.
