# N564: a drain waits for an evicted server

**Found by.** An independent test of a drain under load, beside a host whose input is limited to 100 Mbit/s.

**Symptom.** In 1 of 11 runs, the drain was incomplete after 45 s and 248 epoch changes. In 47 later runs it always finished, but once only after 38 s: exactly 30 s after the slow server's eviction.

**Cause.** An evicted target had the grace period of a failed one. So no spare replaced the draining member, and the spares of the evicted server deferred their backfill.
A slow server passes its probe after each backoff, and is evicted again within seconds. Each such return started the 30 s anew.

**Fix.** A group with a copy on a draining server gives no grace period to an evicted server that answers. One that is down keeps it, as in a restart.

**Cost.** During a drain, a brief eviction starts copies that its end makes unnecessary.

**Tests.** `PlacementConvergenceTest.DrainDoesNotWaitForAnEvictedServer`. With the limit at 20 Mbit/s and a drain that starts after the eviction, the original test failed 6 of 6 times, with 244 to 440 epoch changes.
With the fix it passed 6 of 6 times, in 4 to 7 s, and the unchanged test passed 30 of 30 times.
