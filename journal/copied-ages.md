# Ages that survive a change of members

## Problem

`SaturatedCheckpointTest.OverwriteDirectlyAfterABarrierSucceeds` failed 10 of 300 runs (seeds 1 to 60), 9 of them with `ESTALE`. A resent overwrite must prove that the record which it replaces
started at most 10 ms after it. A line of output for each refusal showed that the client knew the primary's clock to 2 to 22 ms, but the primary knew the record's age only to 0.07 to 2 s,
the round trip of its copy of the ages.

## Options

| Option | Result |
|---|---|
| Raise the limit for late pieces | A resend could replace a younger write. Rejected. |
| Clock exchanges between servers | Not built. A restarted server has only samples from the saturated period, and all connections of a host share one queue. |
| Only versions, no times | The barrier is outside the file system, so no version is tied to it. A version "at the call's start" still needs a clock that the client knows. |
| Keep each time on the clock that measured it | Chosen. The client has read that clock since its open, before the saturation. It needs no new message and no wait, and copies of copies lose nothing. |

The client has not just read that other clock, which may have stood still. So the time decides only what the copy's bounds leave open. The client also keeps its bound for each server's previous process.

## Causes, in the order in which they appeared

| Change | `ESTALE` afterwards | What the remaining runs showed |
|---|---|---|
| Copies keep the measured times | 5 of 300 runs | The primary had no copy at all. Its source had left the group first, and only members were asked. |
| Copy from former members, and follow a source's unfinished copy | 2 of about 3,800 | In one, a source failed once and later returned to the group. In the other, a tombstone looked younger than a write that followed its truncate. |
| A silent source counts again as a member; a backup gives a tombstone the time of its prepare record | 0 of 6,000 (both tests, all variants, seeds 1 to 600) | Three timeouts; see below. |

I had assumed that the round trip was the only cause; fixing it removed under half of the failures. The tombstone's cause is that a truncate waits only 1 s for it, and that a backup adds the message's
delay to a call's start. For data that is harmless, since the backup's receipt precedes the call's return.

The cost is 24 bytes for each exact entry, and that a primary whose only sources are dead former members defers its conflicts for up to 10 s.

## What remains

- Three of the 6,000 runs (seeds 73, 284 and 402) fail because a write reaches its timeout of 60 s; one of the first 300 did too. In four such runs of earlier builds, the manager declared
  the live, saturated servers down for many seconds, and their groups became read-only.
- A record that 1,024 others have followed in its group has a time that is rounded by 0.5% of its age. That exceeds a resend's 10 ms after 2 s. It matters only if the old write was received within that error of the call's start.
- A client that has never reached the measuring process has only the copy's bounds.

## Limits on `ESTALE` in tests

On seeds 1 to 12, the load scenarios had 1,335 refusals. Each had an overlapping write that started over 10 ms later and before the refusal, so its success could have been a rollback. Their fixture now
requires a younger acknowledged write for each refusal; before, one that was 250 ms older sufficed. The released counts stay, although `RollingRestart*/Saturated` had 36 such refusals on one seed, against a limit of 30.

`ldfs check verify` counts these as `overtaken_writes`. One run of each system test, on a loaded machine:

| Test | Acknowledged writes | `ESTALE` | Overtaken | Released limit | Now |
|---|--:|--:|--:|---|---|
| `test_planned_changes_*` | 3,879 | 3 | 3 | None may fail | None but the overtaken |
| `test_congested_server_*` | 51,718 | 8,656 | 8,580 | 10% | 1% besides the overtaken |

The overtaken writes alone exceed both released limits. The checker found a concurrent writer for the other 76, but not a younger one. I did not analyze them; a resend also yields to a write that its clock error cannot order.

## The model

Choosing whether the younger call starts inside the window had nearly doubled the states of `handover.pml`. All ten faulty variants still violate an assertion after these changes.

| `REPLACEMENT` | States | CPU time, loaded machine |
|---|--:|--:|
| Release 0.4.0 | 36.8 million | 67 s |
| With the window | 65.1 million | 107 s |
| The window is chosen at its first use | 52.9 million | 90 s |
| Variables that nothing reads any more are also cleared | 14.0 million | 32 s |
