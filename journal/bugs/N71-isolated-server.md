# N71: a server that only the managers reach is never replaced

**Found by.** Independent tests of the cluster under network faults and load.

**Symptom.** Calls in its groups timed out, with health `ok`.

**Cause.** The planner distrusted each spare for its link to the member that had to leave. A primary that no client
reached had no waiting records, so nothing reported it.

**Fix.** A spare's links count only against the selected members, and a stalled member ranks behind any spare that can
work. Relays report unanswered tunnels. `LinkProber` has up to three peers call a suspect, and evicts it if none gets an
answer while two reach other servers.

**Failed or rejected.** The ranking alone is not enough by reading: one stalled link does not show which end is
isolated, and an isolated server may have the only complete copy.

**Related lead.** Before this fix, a group with three copies once stayed on a single broken link for 40 s, after earlier faults had made it avoid all its spares. That was not reproduced since.
With a fault that moves between links, the longest of eight real checkpoints took 2.5 s, and the longest simulated write 9.2 s (`LastingFaultTest.CallsBypassALinkFaultThatMoves`).

**Cost.** Up to six small calls a second for each suspect. `PeerReport` has one more field.

**Tests.** `LastingFaultTest.*ReachesNoOther` and `PrimaryThatOnlyTheManagerReachesIsReplaced`.
