# K36: A write can get `ENOSPC` while garbage is still being reclaimed (open)

- **Found by:** the simulator
- **Symptom:** A full cluster's file is truncated, and its disks take 5 s for each operation. A write with a timeout of 8 s gets `ENOSPC`.
- **Cause:** A segment can be reused only after a snapshot that omits it is durable. The write waits until just before its timeout.
- **Why no fix is possible:** An earlier reuse would overwrite data that a restart may still need, and the call must end at its timeout.
  Only the errno is a choice, and `ENOSPC` names the cause.
- **Test:** `ClusterSpaceTest.KnownFailureSlowReclamationGivesEnospc`
