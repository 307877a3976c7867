# N106: a delayed write got ESTALE although no younger write had its bytes

Found by reading, after `test_congested_server_fails_no_overlapping_write` had failed with 97 `ESTALE` since the fix of N16. A review had also
objected that the checker excused nearly any `ESTALE` of a slow call.

## Symptom

Without a failure, a piece that took over 0.5 s got `ESTALE` in four cases:

1. An *older* call had waited in the same queue.
2. A younger call held a ticket, but had written nothing.
3. Another range of the same list piece was overtaken.
4. Its ticket was on the way to a server that stopped after a handover.

The `ESTALE` results of the failing test were none of these, as far as its history shows: eight clients rewrite the same bytes all the time, so each
stalled range is really overtaken. That test contradicted N16.

## Cause

1. A server took a call's start as its arrival less the time that the client had counted, which leaves out the network.
2. The ages of tickets and records were one value.
3. A piece had one result.
4. The client waited 500 ms for that ticket to expire, which made the piece delayed.

## Fix

1. The client bounds the server's clock from both sides with each reply (`ServerClock`), and states its call's start on that clock.
2. The piece raises its fence and passes the ticket (`requires_fence`). If the younger call is appended first, it conflicts again.
3. The piece asks for the age of each range, and goes on without the overtaken ones. It keeps its write id, so a stray attempt cannot apply a range twice.
4. A refusal is an answer, also if it closes the connection.

The checker now requires a call that may have been applied, in the failed call's own range, and that started at most 0.25 s before it. The load tests bound the count:

| Test | Counts in 20 seeds | Limit |
|---|---|---|
| `HandoverTest`, saturated | 0 to 23 of about 4,000 writes | 30 for restarts, otherwise 10 |
| `BalancingTest`, slow network | 56 to 63 of 15,000 | 70 |
| `CongestedLoadTest` | 15 to 21 of 2,250 | 26 |
| `StallTest` | 3 to 7 of 4,600 | 10 |

The first limit of `HandoverTest`, 0.3% of the writes, came from one seed, and another had 15.

A piece that raises its fence remembers that it is late, because a fence of the new epoch hides the failover from its later conflicts. A review of the fix found that.

## What remains

A server that had just joined a group knew only when its records were ordered, so an older call could still cause `ESTALE` there. With the rule on the order of starts, 2 of about 1,700
randomized runs with planned changes failed for that reason. Since such a server copies the ages ([N155](N155-estale-after-a-restart.md)), those runs apply the rule.
One seed (20085 at the time) still failed: its new primary had got the record in a tail copy, which now has the ages too. A call still looks younger by the time that its record or age took between two servers.
An audit of the tests saw that in 3 of 60 seeds of repeated drains under saturation. The receiver knows no lower bound on that time, and assuming one would let a resend
replace a younger write. [Copied ages](../copied-ages.md) now keep the clock that measured them, which fixes that.

A handover that delays a piece by over 0.5 s gives it `ESTALE` if a younger call has overtaken it. Exempting the handover's pause would let the piece replace a write that was acknowledged before the pause, which is N16.

## Failed attempts

Using the closer start also for the delays that batch records cost 3% of the rate in `ldfs_simulate balancing`, so those keep the old age.

Success without effect for an overtaken piece was rejected: a read between the two calls can have seen the old bytes beside the younger ones.

## Cost

About 40 bytes more for each write and its reply. A client whose monotonic clock stands still while its virtual machine is paused makes its
next call look older, until the next reply.

## Test

`DelayedPieceTest.*FailsNo*`, `WriteTest.TicketOfAStoppedServerDelaysNoResend`, `WriteTest.PieceStaysLateWhenItsRaisedFenceHidesTheFailover`, `EstaleCheckTest`, and the variant `NO_REQUIRED_FENCE` of `handover.pml`.
