# N263: with a long `failure_timeout`, status said that no manager answers

- **Found by:** independent tests of the operator's tools and of the core. 0.3.0 has it too.
- **Symptom:** With a `failure_timeout` above 6 s and one paused server, `ldfs status` called all managers down, and mentioned `manager recover`.
- **Cause:** A manager answered only once each server had answered or was down. The command waits 6 s.
- **Fix:** A manager waits 4.5 s at most, of which 3 s for etcd. It then reports the silent servers as `unknown`, with a problem and the health `degraded`.
- **Rejected:** A longer timeout in the command. It does not know the setting, and would hang for up to 100 s.
- **Cost:** With a `failure_timeout` above 1.5 s, an etcd that takes over 3 s is reported as not answering.
- **Test:** `test_status_names_a_silent_server_before_a_long_failure_timeout`.
