# N921: a drain that the cells could not complete was accepted

**Found by.** An independent test of the operator's tools.

**Symptom.** A drain of two of eight servers filled the others to 94%, and then waited without end. So did a drain whose only possible target was dead.

**Cause.** The check compared the free space with the cells of one server, and counted stopped servers as targets.

**Fix.** It counts the cells of all draining and removed servers, and only running targets.

**Tests.** `test_drain_needs_space_for_the_cells_of_all_its_servers` and `CellTest.DrainIsRefusedIfItsOnlyTargetIsDown`.
