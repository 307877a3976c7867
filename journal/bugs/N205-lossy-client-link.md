# N205: a client's link that loses 25 to 50% of its packets is not bypassed (open)

**Found by.** An independent test of the core under network faults. Release 0.3.0 fails too.

**Symptom.** With 40% loss between a client and one server, 1 to 3 of 16 ranks of a checkpoint or restore of 96 MiB get `ETIMEDOUT` after 60 s. With 100% loss it takes 4 s.

**Cause.** Only silence starts probes, and any received byte ends them. A direct probe often passes, and so beats or ends a tunnel.

**Failed attempts.** Each ran the original case in both directions.

| Attempt | Result |
|---|---|
| If a connection that began as a direct probe stalls, a tunnel is probed first. | 3 of 4 runs timed out. |
| That tunnel also stays for 10 s. | 2 of 4 runs timed out. |

By reading, both seldom take effect. TCP keeps delivering a few packets, and a silence must be four times as long as the recent ones that ended.
That rule keeps clients from resending into a congested server's queue, which looks the same. A fix must compare the rates of both paths, or read the socket's loss counters at both ends.

**Test.** `test_packet_loss_delays_no_call_for_seconds[clients]` failed in most runs until [the client's loss detector](../client-packet-loss.md) existed, and then lost its mark.

**Still open.** With that detector, the test failed in 1 of 6 runs of the whole suite, at a load of about 100 on 32 cores: one write of 178 got no reply within its timeout of 3 s. No byte was wrong. Why the bypass came late is unknown.
The test has the mark of release 0.5.0 again, a non-strict expected failure, with the same limits and workload. A crash or a wrong byte still fails it.
