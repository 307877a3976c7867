# N293: status said `degraded` while no server answered

- **Found by:** an independent test of the placement fixes. It is a regression of the fix of N263.
- **Symptom:** With a `failure_timeout` of 10 s or 30 s and all servers paused, health was `degraded`, which promises that everything is readable and writable.
- **Cause:** Silent servers were listed as problems only after the groups had been counted.
- **Fix:** The health and the group counts treat a silent server as down.
- **Cost:** The status is computed twice if a server is silent.
- **Test:** `test_status_is_unavailable_if_all_servers_are_silent` in `test_placement.py`.
