# N266: an applied `mkdir` gave `EACCES` after a revocation

Suspected during the fix of N218, and reproduced in the simulator. An independent test of the operator's tools then found it in `ldfs put`, whose credential had expired during its rename.

**Symptom.** A credential was revoked while a manager's reply was delayed. The call returned `EACCES`, although the directory existed.

**Cause.** The client passed on the refusal of a connection as the result of a request that it had already sent.

**Fix.** Once a change has been sent on an established connection, a refused credential gives `EIO`, as for a write. The message keeps the cause. Queries and later calls still get `EACCES`. After `EIO`, `put` says that it may have replaced the destination.

**Cost.** A change that is sent just after the manager has closed the connection gets `EIO` too.

**Tests.** `RevokedLockTest.AppliedNamespaceChangeGetsNoEacces`, `test_put_reports_an_unknown_outcome_when_its_credential_expires`.
