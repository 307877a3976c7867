# N77: a client's broken link is relayed late or never

**Found by.** Independent tests of the cluster under network faults and load.

**Symptom.** Reads timed out on a link that dropped only large replies. Writes to a host with several disks stalled for
10 s.

**Cause.** Only the request of a probe was padded, so the direct probe always won. Each disk had a prober for the shared
connection, and their reservations cancelled each other.

**Fix.** The server returns the padding ahead of its reply. A connection has one prober.

**Failed or rejected.** In the simulator the old code met a timeout of 1 s, with a flood of reservations, so the test
also bounds the bytes sent.

**Cost.** 9 KiB for each probe.

**Tests.** `RemainingServiceTest.ClientLink*`, `PacketSizeTest.*`.
