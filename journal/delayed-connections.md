# `ESTALE` from congestion

**Problem.** Overlapping writers got `ESTALE` although nothing had failed: in one of 100,000 simulator seeds, and in two lists on separate
machines of which one was capped to 200 Mbit/s ([promise-check.md](promise-check.md)).

## Reproduction

| Setup | Result before the changes |
|---|---|
| Network namespaces, `lists` workload, a token bucket of 20 Mbit/s with a queue of 64 KiB, 15 s | 35 `ESTALE`, all after "a new connection answered first" |
| The same at 200 Mbit/s with 256 or 32 KiB, and at 50 Mbit/s with 2 MiB | None, in one run each. It takes packet loss. |
| Simulator, planned changes with rate limits and flows that stall for 0.2, 0.6 or 1.4 s | 31 of 1,000 seeds |
| Staged payloads that each wait under 100 ms for request memory | `ESTALE` in 16 of 16 runs |

The run on separate machines was not repeated, so its cause is inferred from the first row. The simulator had missed it because its queues
never drop a packet. A flow in TCP's backoff is silent while a new connection answers, exactly like one whose link has just healed.

## Options

No threshold separates the two, and a broken link must cost disjoint writers under 0.7 s.

| Option | Verdict |
|---|---|
| A resend to the same primary and epoch is not late | Three lines. But a held resend would then replace a younger, acknowledged write, which P3 and scenario W2 forbid. |
| Resend, keep the old connection too, and let its answer count | Also changes W2's result. The old connection holds borrowed buffers, so the first piece that succeeds would have to close it for all. |
| Keep the connection while the server has had recent conflicts | Misses the first overlap, and stalls unrelated jobs. |
| Ask the primary first whether a younger call has passed | A call can still pass between the answer and the resend, and congestion makes that window long. |
| Ask, and reserve the range until the resend arrives | Chosen. W1 to W10 pass unchanged. |

A reservation only delays other writes, so it cannot break a promise. Those writes are refused and not queued, because a queued one holds
request memory that the resend may need. The price: an overtaken writer on a really broken link now waits 10 s for its `ESTALE`, instead of
0.5 s, and so do its client's other requests to that server.

The first version also refused a reservation to a piece that a failover had made late anyway. It then waited those 10 s for nothing, which W1 showed.

`tests/models/handover.pml` holds with a replacement (17 million states), with a lost connection (5 million) and with both (106 million), for two
epochs. Each of three changed reservation rules violates it.

## What each change gained

Seeds with planned changes and congestion. Each row includes those above it.

| Change | Failing seeds |
|---|--:|
| None | 31 of 1,000 |
| Reservations; a replacement leaves unsent pieces timely | 1 of 1,000 |
| A server short of read memory closes a writer's stalled connection after 10 s instead of 1 s; one keepalive interval for a series of waits | 4 of 6,000 |
| A stopping server waits for its clients to close, since its exit discarded a queued close reason; the leader probes on two connections, since one lost packet caused a failover | 1 of 10,000 |
| A failed connection attempt makes no piece late | 0 of 6,000 |

## Tunnels after a pause

With real servers paused for 2.5 s, `ldfs check verify --max-delay 400ms` reported a stale retry in 2 of about 30 runs. The one that was examined had waited until
the resume of a server that was no longer its primary. The likely cause: when a server resumed, a relayed probe sometimes answered first (in one of three
traced runs), and that tunnel stayed. The relay's own pause then delayed a first attempt, whose reservation was refused. That order is allowed, but the delay
was needless. A tunnel must now lead by 25 ms, and a silent one ends as a lost connection when its relay fails over.

## Checks

- The real cluster gave no error in six runs of 15 s at 10, 20 and 200 Mbit/s. Twelve pauses of 200 ms failed no overlapping write.
- With the bug of `eb8f961` put back, 4 of 800 seeds fail, and `ldfs check verify --max-delay` reports it in 3 of 3 runs. That needs clients with short
  timeouts beside the others: if all clients wait for the paused server, no younger write starts.
- Of seeds 0 to 29,999 at 8ef00a8, two failed. In 9991 the simulator's cleanup raced with a rename, which is fixed.

**Seed 17567** is fixed in [index-compaction.md](index-compaction.md), and has no `ESTALE`. A disk of 1 MiB has about 50 index segments of 16 KiB, with 300 KB of garbage. Each compaction round copies one
segment's live bytes, and its snapshot makes as much new garbage. The disk stays full, so a repair is never stored, and each scrub still counts it as repaired.

## What remains

- A server that is silent to the leader and its peers for 125 ms is failed over, unless writes have overlapped on it in the last 5 s. That silence
  cannot be told from a failure, and the first overlap cannot be predicted. Seed 203610 at e847e96, one of 1,900 with planned changes, fails that way.
- The reservations add a round trip on a lossy path to each replacement, and wait while a piece's group is sealed. With one lossy network among 32 servers the longest
  write was 2.6 to 5.3 s, against 1.5 s before. Whether they are the cause was not established.
- A write that times out resets its connection, which makes the other pieces on it late.
- A connection whose first write the server has not read yet still has the reader's timeout of 1 s.
