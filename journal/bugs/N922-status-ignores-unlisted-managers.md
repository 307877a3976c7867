# N922: the health was `ok` while a manager that the client did not list was down

**Found by.** An independent test of the operator's tools.

**Cause.** `ldfs status` asked only the managers of the client's configuration, which lacks some while managers are being added.

**Fix.** Each manager's status has the addresses of all of them, and the command then asks the remaining ones. A first version took them only from the leader; an independent test showed that a list without the leader then still gave `degraded`.

**Rejected.** Reporting any incomplete list as `degraded` would fail scripts that wait for `ok` during that procedure.

**Cost.** With such a list, the command takes a second round trip, or its timeout if an unlisted manager is silent.

**Test.** `test_status_asks_the_managers_that_the_client_does_not_list`.
