# One rule for write conflicts

## Problem

Release 0.4.0 had three rules. A late piece replaced only provably older calls. A piece that had waited for 500 ms guessed, and raised its
fence to that of its first conflict. Any other piece replaced whatever it met. So after 70 ms of packet loss on one mount, its bytes replaced a
write that another mount had completed and read back, in 5 of 5 runs (N16). The rules also failed a checkpoint: `WriteAges` kept about 102 s of history, so
a disjoint overwrite of two minutes got `ESTALE` without any fault.

The two goals conflict. Within the error of the clocks, "returned just before this call" and "started just after it" give the same messages. The first must
succeed, and the second must not. The work is to make that error small, and to bound it.

## Decision

`decide_conflict()` has no I/O and is tested by a table; [ordering.md](../docs/internals/ordering.md#the-conflict-rule) states it.

| Option for the ambiguous case | Result |
|---|---|
| Refuse it | Fails a sole writer whose messages are all slow, and a call of five minutes beside a busy neighbor (`DisjointOverwriteTest`). |
| Replace, without a limit | No promise that a checker can test. A client whose messages all take 1.5 s replaces writes that are 1.5 s younger. |
| Replace up to 500 ms and 1% of the call's age, or 10 ms if the piece is late | Chosen. The 1% covers the drift and the rounding of old records, which both grow with the call. |

A late piece keeps the small limit because 0.4.0 promised that a resend never replaces a younger write; an error is better there than a wrong answer.

These changes make the error small:

- Coarse entries of `WriteAges` are 2 ms or 0.5% of their age wide, instead of 100 ms for 102 s and unbounded after that.
- Copied ages carry the round trip of their copy as an error, so they are bounded from both sides.
- `ServerClock` keeps old samples. With only the newest one, the bounds at the start of a 20 s call were 40 ms wide on each side. This alone
  fixed the overwrite that directly follows another client's write and spans a failover (N27); the limit for late pieces was not needed for that scenario.
- A piece is late after a failover only if its first attempt preceded it. The remaining pieces of a long list are no retries.

Three more ways to pass a younger write went away: bulk pieces no longer count from their first transmission, a fence that arrives over 10 ms after the start is not used,
and a client that has only lost its connection no longer counts as starting in an outage.

## The window

`ESTALE` among overlapping writers in the simulator, summed over seeds 1 to 4. The checker explained each one by a concurrent call.

| Scenario | Writes | 0 ms | 10 ms | 50 ms | 500 ms |
|---|--:|--:|--:|--:|--:|
| Handovers, light load (12 runs) | 74,348 | 9 runs fail | 0 | 0 | 0 |
| Handovers, saturated | 43,576 | 28 | 28 | 28 | 10 |
| Server pauses of 200 to 800 ms | 18,492 | 60 | 50 | 49 | 0 |
| Capped network that drops packets | 8,850 | 79 | 79 | 79 | 32 |
| One server with a slow network | 59,012 | 262 | 262 | 262 | 230 |

Zero fails ordinary handovers. 50 ms gains nothing over 10 ms, and would keep the 70 ms case, whose younger write starts after 20 ms.

`SaturatedCheckpointTest` (96 ranks, fill or truncate, barrier, shifted overwrite or equal headers, with no fault, a kill, a pause or a restart) passed
400 of 400 runs. It also passed with the ambiguous case refused, against my expectation: a write that has waited in a queue started long before it ended, so it is provably older.

That result did not last. After the changes to evictions and handovers of the same release, about 11 of 300 overwrites (seeds 1 to 60) had an `ESTALE`. Each piece was late, and nearly each met a
primary that had copied the ages over a saturated link, with a round trip of 0.07 to 2 s (N106). Raising the limit for late pieces to 500 ms would remove about two thirds of them, but lets a
resend replace a younger write. [Copies now keep the measured times](copied-ages.md) instead.

## Cost

Writers that overlap with different bytes get `ESTALE` more often, because each one that used to bring back older bytes now fails. On real processes of a heavily loaded machine:

- `test_congested_server_fails_only_overtaken_writes`, where eight clients rewrite the same ranges through a queue that drops packets: 21% of the writes in three runs. Its limit was 10%.
- `test_planned_changes_fail_only_overtaken_writes`: 12 writes in one run, where none was allowed.

The limits of the scenarios follow the counts of 20 seeds:

| Test | Counts | Limit, before and now |
|---|---|---|
| `StallTest.PausesBelow*` | 6 to 20 of 4,600 | 10, 25 |
| `BalancingTest.SlowServer*/Network` | 61 to 83 of 14,000 | 70, 90 |
| `HandoverTest.RollingRestart*/Saturated` | 0 to 39 of 4,000 | 30, 45 |
| Other saturated handovers | 0 to 5 | 10, 10 |
| `CongestedLoadTest` | 15 to 22 of 2,200 | 26, 26 |

[The audit of the tests](tests-audit-of-0.5.0.md) later restored the former limits, for the refusals that the former rule had too.

[Checks of each refusal](copied-ages.md#limits-on-estale-in-tests) then replaced those that depended on the schedule.

## What no rule can fix

A call starts while its client cannot reach an active primary, and all members then restart and lose the time of a record. Either the group was down and the record is old, or the client was
cut off and the record is younger. The messages are the same. An overwrite must be able to start in an outage, so the piece replaces the record. Conversely, a call that had reached its primary and spans such a
restart gets `ESTALE` if its fence is stale. Wall clocks could separate both cases, but a step of the clock would then bring back older data.

## Not built

- Fences in `fsync` and `MPI_File_sync`. Each would cost a query to every primary from every node. With the narrow bounds, they would help only if all members restart within a second.
- An open that waits for every fence. One dead group would delay each open for writing. Using the reply after the call has started is N16 again, so an unanswered query only marks an outage.
- Removing the resend reservations. They now only keep the 10 ms window for a replaced connection, and hold back younger writes during the switch, so they are a candidate.

## Mistakes

- The first model run failed because its versions have no epoch: a raised fence covered a record that a failover had discarded and the next epoch ordered again. The model now lowers the fence.
- The swarm showed that a writer of equal bytes reported `ESTALE` when its second attempt got `ENOSPC`. My first fix passed on every error, also the `EINVAL` that an overtaken truncate got there
  after it had cut other groups; the swarm reported that as lost writes.
- The first test for an outage looked at the server, and missed a primary that answers while its group still waits for another member (suspected in 4 of 2,000 seeds). It now looks at the group.
  Any failed attempt also ended the exception, even a refusal by the same process; now only another primary process does.
- Seed 259 refused a rank that wrote the same header as the others. While the primary loaded index pages for the comparison, a record that it had already compared replaced the stored one. The read
  then returned nothing new, which was taken for a tombstone. The index now decides that. Only the swarm's overwrite workload covers the case.
