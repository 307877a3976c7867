# N876: the health was `ok` with three cells of a stripe in one failure domain

**Found by.** An independent test of the operator's tools.

**Symptom.** Three of six servers got the same `failure_domain`. No other host could take their cells, but the health was `ok`. The loss of that domain then destroyed an encoded file.

**Cause.** The status counted only missing cells. The planner knew of the violation, and was silent when it found no target.

**Fix.** The status applies the planner's rule to each used set, and is `degraded` with a problem until the cells have moved.

**Test.** `test_health_shows_three_cells_in_one_failure_domain`.
