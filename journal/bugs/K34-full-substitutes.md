# K34: Beside a very slow server, a checkpoint that fits can get `ENOSPC` (open)

- **Found by:** the design of [capacity control](../capacity-control.md). The simulator reproduces the symptom.
- **Symptom:** With one of four disks at 1/16 of the speed, the first `ENOSPC` came at 84% of the capacity. At 1/32 to 1/256 it came below 80%.
- **Cause:** Substitutes store the slow server's share, and fill before it has taken its copies back. In these runs they
  refused as full servers do. The recorded variant, a write that waits for the return until its timeout, did not occur.
- **Not fixed:** The remaining space fills only at the slow disk's rate, so waiting for it turns `ENOSPC` into `ETIMEDOUT`
  once the disk is slow enough.
- **Failed attempt:** A full server waited 10 s, or 50 s, instead of 0.5 s before it refused a write. At 1/256 of the speed,
  the first `ENOSPC` still came below 80%.
- **Test:** `SubstitutionTest.KnownFailureCheckpointThatFitsGetsEnospcBesideAVerySlowServer`
