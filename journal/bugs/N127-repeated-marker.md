# N127: a former leader could restore an expiry marker

- **Found by:** a lead from reading the code, reproduced in the simulator.
- **Symptom:** The marker returned to a value that a later leader had revoked, so a holder that reached no manager would rely on a lock that had passed on.
- **Cause:** A change that timed out, but had taken effect, was repeated with the same value.
- **Fix:** Each attempt draws a new value.
- **Rejected or failed:** None.
- **Cost:** None.
- **Test:** `LeaseTest.FormerLeaderRestoresNoMarker`.
