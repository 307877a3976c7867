# N272: a drain did not finish while another server was down

- **Found by:** an independent test of the operator's tools. 0.3.0 has it too.
- **Symptom:** One of five servers was dead, and the health was `ok`. The drain of another still had 19 groups after 90 s.
- **Cause:** The dead server was a target of those groups. A spare replaced a draining member only if a target had failed an epoch change, which a dead one never joins.
- **Fix:** It also does once a target has been absent for `backfill_grace_period`.
- **Cost:** Those groups are copied again if the server returns.
- **Test:** `PlacementConvergenceTest.DrainFinishesWhileAnotherServerIsDown`.
