# N920: a recovery of the managers undid confirmed revocations

**Found by.** An independent test of the operator's tools.

**Symptom.** Another program had filled all servers' file systems. `ldfs credential revoke` exited with 0, and after `ldfs manager recover`, 77 to 80 of 80 revoked credentials worked again.

**Cause.** The command succeeded even if no server had stored the list. Stopped servers had the same effect.

**Fix.** The revocation still takes effect at once, and the managers keep sending it to the servers. But the command fails, and says so, unless servers in `replicas` failure domains have stored it.

**Rejected.** Preallocated space for the list would not help while the servers are stopped.

**Cost.** The command exits with 1 while fewer than `replicas` failure domains run.

**Test.** `test_revocation_fails_until_enough_servers_have_stored_it`.
