# N875: a drain ended before the cells had moved, if the manager restarted

**Found by.** An independent test of the operator's tools.

**Symptom.** `ldfs server drain` of three servers exited with 0 a second after a restart of the manager, with all 72 positions still on them. Their disks were then emptied, and an encoded file was lost in 2 of 3 runs.

**Cause.** An unknown count was reported as 0. The status omitted the cells until the servers had confirmed the manager's data. It also took a set for empty if no answering server reported a byte of it, and so did the checks of a drain and of a removal.

**Fix.** The status always counts the positions. A set is empty only if an answering owner has audited it and needs no cell; any other set counts as used.

**Cost.** Until the first audit after a restart, empty sets count as not audited. An empty set whose owners are all down counts as unavailable.

**Test.** `CellTest.RestartedManagerCountsThePositionsOfSilentServers`.
