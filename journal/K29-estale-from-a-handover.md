# K29: a slow handover fails overlapping writes (open)

**Found by.** Reading the code, and `HandoverTest` after the fix of N16.

**Symptom.** On saturated networks, a drain, an added server or a `SIGTERM` gives overlapping writers `ESTALE`. The load of the test had none in
20 s without a handover, and 9 to 26 within three drains (seeds 1 to 4).

**Cause.** The handover adds to the queues' delay, so a piece takes over 500 ms, and a younger call overtakes it. A `SIGTERM` also counts
as a failover if the handover takes over 3 s, or if the server has a group's only complete copy; no test shows that part.

**Not fixed.** Exempting the handover's pause would bring back N16; see [N106](N106-needless-estale.md).

**Test.** `SaturatedHandoverTest.KnownFailureHandoversFailOverlappingWrites`. A single handover often fails no write, so it drains one server
after another until the first `ESTALE`, at most 20 times.
