# N295, N488: a delayed truncate cuts a younger write

**Found by.** 1 of 20,000 swarm seeds (7019793 on commit a33b1a5), and independent tests of restarts (N295) and of slow links (N488).

**Symptom.** A paused truncate erased data that another client had written and read back seconds later, if all servers restarted in between. With no failure, 250 truncates on slow links between
the servers cut acknowledged writes that had started 1.5 to 2.5 s later.

**Cause.** The coordinator refused a truncate only with a proof that the data was younger. A record without a time therefore counted as old. It also subtracted each group's age from the time of
its first query, although the group had measured it after all queues and retries. And it took the arrival of the request for the start of the call, which the client corrected only twice.

**Fix.** The burden of proof is reversed, and the decision has moved to the caller, which alone knows when its call started. The proposal carries `ConflictAges` of the data that it would cut, and the
client applies `decide_conflict()` with its bounds on the server's clock, as for a write. The delay of each group's reply counts as error. The window shrinks from 1 s to 0.5 s.

**Tests.** `DelayedPieceTest.TruncatePausedAcrossARestartOfAllServersCutsNoYoungerWrite`, `SlowQueryOfAgesHidesNoYoungerWriteFromATruncate` and `TruncateWithOnlySlowRequestsCutsNoYoungerWrite`.

**Cost.** A refused caller does not confirm, so the file stays held for the 50 ms of the confirmation timeout. A truncate gets `ESTALE` if no clock can order it against a recent write.

**What failed.** The first fix kept lower bounds on a record's time from resends and seals (`add_min_order_time`). That covered the seed, but no restart of all members. It is deleted.
