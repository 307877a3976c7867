# N254 (open): a nearly full cluster stays unhealthy after its faults

- **Found by:** a run of 20,000 new simulator seeds. It has not been shown on the real programs.
- **Symptom:** In seed 701208, 7 groups still have a full server after 180 s.
- **Cause:** Unknown.
- **Attempts:** None.
- **Test:** `Swarm.KnownFailureSeed701208`.
