# N96: a server whose links drop only large packets is not bypassed

**Found by.** An independent test of the fixes of N69 to N71. `SingleFaultTest` then showed it on 23 of 308 combinations
of a fault and a cluster shape, also with one disk for each host.

**Symptom.** Writes timed out. Between a server and the managers, the same fault made the server alternate between down
and up.

**Cause.** Every probe between servers fitted into one packet, as do the handshake in a tunnel and the heartbeat of a
server without groups. Small records and confirmations also counted as proof that the server was reachable.

**Fix.** If a suspect or the source of a blocked backfill answers a small probe, it gets one of 9 KiB in both
directions, more than a jumbo frame, with a timeout of 4 s. Records that take over 500 ms excuse a suspect's failure. A tunnel counts
as answered only after more than one packet. Each heartbeat connection starts with a large probe.

**Failed or rejected.** With a timeout of 1 s, slow servers were evicted in swarm seed 374 and in
`Swarm.SmallBalancingRun1`. Probing each direction, with large records in that direction as the excuse, still evicted one
in `SmallBalancingRun2`. Padding the probe of a new member failed handovers on saturated servers, in
`HandoverTest.RollingRestartFailsNoOverlappingWrite`; such a member is instead excluded again, for twice as long.

**Cost.** The bypass takes about 5 s. Up to three large probes a second for each suspect, and one for each heartbeat
connection.

**Tests.** `SingleFaultTest.*NoLargePackets*`, `LastingFaultTest.*LargePacket*`.
