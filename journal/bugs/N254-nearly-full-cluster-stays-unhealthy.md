# N254 (test fault): a nearly full cluster stays unhealthy after its faults

- **Found by:** a run of 20,000 new simulator seeds.
- **Symptom:** In seed 701208, 7 groups still have a full server after 180 s.
- **Cause:** The workload, not the system. It gives most unlinks and renames a timeout of a few milliseconds, and does not repeat those that fail. Its 20 leftover files held
  10.3 MB, or 20.6 MB with two copies, of a capacity of 25.2 MB; the servers used 21.7 MB. The status was right. The run unlinked such files only after its last round.
- **Wrong guess:** the planner's rules for full servers (N226, N248). No group was moving or degraded.
- **Fix:** If a round's recovery times out, space is the only problem (which an independent review asked for), no group moves, and the copies of nonzero bytes that clients can read take 75% of the capacity, the run
  unlinks the leftover files and requires health again. Leaked space does not count, so it still fails a seed. Unlinking after every round would have changed each seed's schedule,
  and left less data to recover.
- **Cost:** None.
- **Test:** `Swarm.Seed701208`.
