# N196: groups stayed sealed while all disks were slow (partly open)

**Found by.** A fault trial under ThreadSanitizer, whose disk syncs outlasted the managers' request timeout.

**Symptom.** In the simulator, with default settings and 6 s for each disk operation, 244 to 338 of 480 writes timed out after a failover (three seeds).

**Cause.** After three failed changes, a group backs off from writable epochs and tries a read-only one. The seal of that syncs the whole store, so it timed out too.
Its failure renewed the back-off, and a writable epoch, which needs at most one disk write, was not tried again.

**Fix.** Only a failed writable epoch starts the back-off. Then 0 to 50 writes time out, and none if no disk is evicted.

**Open.** The stall detector evicts such disks in turn, and each failover's tail copy outlasts its fixed timeout of 5 s. The retry discards the unacknowledged tail, so a write starts again.

**Failed attempt.** A timeout of 30 s for the managers' requests and the tail copy. With 10 s for each disk operation, 119 to 179 of 480 writes
then timed out, against 60 to 115 (three seeds).

**Cost.** None known.

**Tests.** `SlowDiskTest.SealedGroupsBecomeWritableAfterAFailover`, and `SlowDiskTest.KnownFailure*` for the rest.
