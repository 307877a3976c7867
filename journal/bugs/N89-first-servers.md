# N89: a new cluster never serves after a removal

**Found by.** An independent test of the operator's tools.

**Symptom.** One of the first servers was removed before the last had started. Health stayed `unavailable`, without a
problem.

**Cause.** The first target table waited for `initial_server_count` active servers.

**Fix.** It counts registered servers, as the status does.

**Cost.** None.

**Tests.** `OperatorErrorTest.NewClusterServesAfterOneOfItsFirstServersIsRemoved`.
