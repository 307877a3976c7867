# N921: a drain that the cells could not complete was accepted

**Found by.** An independent test of the operator's tools.

**Symptom.** A drain of two of eight servers filled the others to 94%, and then waited without end. So did a drain whose only possible target was dead.

**Cause.** The check compared the free space with the cells of one server, and counted stopped servers as targets.

**Fix.** It counts the cells of all draining and removed servers, and only running targets.

An independent test of that fix found two more cases. The check now counts only the space of servers that the placement rules allow, and subtracts the copies that must move too. It compares sums, so a drain that barely fits can still wait.

**Tests.** `test_drain_is_refused_if_its_cells_do_not_fit` and `CellTest.DrainIsRefusedIfItsOnlyTargetIsDown`.
