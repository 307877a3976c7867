# N651: the status had a second problem directly after the leader's failure

**Found by.** `test_status_is_degraded_while_a_manager_is_down`, in 1 of 9 runs of the whole suite, with 28 tests at a time. The report does not show the second problem.

**Wrong guess.** The test waited for the word "leader", which the problem "no manager that answers is the leader" also contains. But that problem is added only to the health `ok`, and a manager that is down makes it `degraded`.

**Cause.** A fault of the test: it killed a manager directly after the cluster's start. A manager [serves](../../docs/internals/managers.md#which-data-is-current) for 3 s after all its peers have confirmed it,
and accepts the servers' confirmations only from 3 s after its own start. The launcher asks the peers every 0.5 s. If a peer fails before the first such round after the start, the last confirmation expires up to 0.5 s
before the servers' ones count. The manager defers requests meanwhile, and the status rightly says so.

A loop that queried the status for 7 s after the kill showed this in 16 of 16 clusters, between 2.5 and 3 s after the kill, for about 0.1 s for each manager:

| Manager in that interval | Health | Second problem |
|---|---|---|
| The follower | `degraded` | "manager-2 reports the cluster as unavailable, although manager-1 serves" |
| The leader | `unavailable` | "another manager does not answer, so this one serves only 3 s after its start" |

The election usually ended 1.5 s after the kill, so the test failed only if load delayed it by a second.

**Fix.** The test lets those 3 s pass before the kill. It then waits until a manager's state is `leader` and a listing succeeds. Its assertions are unchanged.
The same loop then showed no second problem in 16 clusters, and the test passed 100 of 100 runs, with 14 tests at a time on 5 cores.

**Rejected.** Accepting the servers' confirmations earlier would end the pause, but that wait keeps both sides of a partition from answering ([N9](N9-partitioned-removal.md)). Waiting until the status has one problem would accept any temporary false problem.

**Elsewhere.** No other test waits for a state as a word in the status text. Those that search the status wait for the text of a problem or remedy.
