# N266: an applied `mkdir` gave `EACCES` after a revocation

Suspected during the fix of N218, and reproduced in the simulator.

**Symptom.** A credential was revoked while a manager's reply was delayed. The call returned `EACCES`, although the directory existed.

**Cause.** The client passed on the refusal of a connection as the result of a request that it had already sent.

**Fix.** Once a change has been sent on an established connection, a refused credential gives `EIO`, as for a write. The message keeps the cause. Queries and later calls still get `EACCES`.

**Cost.** A change that is sent just after the manager has closed the connection gets `EIO` too.

**Test.** `RevokedLockTest.AppliedNamespaceChangeGetsNoEacces`.
