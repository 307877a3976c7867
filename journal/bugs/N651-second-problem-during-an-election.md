# N651: the status has a second problem directly after the leader's failure

**Found by.** `test_status_is_degraded_while_a_manager_is_down`, in 1 of 9 runs of the whole suite, with 28 tests at a time. The report does not show the second problem.

**Probable cause.** The test waits for the word "leader" in the output of `ldfs status`, which the problem "no manager that answers is the leader" also contains. So it can continue during the election. This is unconfirmed.

**State.** Open. The test is unchanged, and a wrong number of problems is a non-strict expected failure. It should wait until a manager's state is `leader` and the namespace serves, and then lose its mark.
