# N930: a sole writer gets `ESTALE` while its servers restart repeatedly (open)

**Found by.** Seeds 91001047 and 91002206 of 5,000 new ones, on commit ba620aff. Both have two servers, of which one loses power several times and has damaged snapshots.

**Symptom.** In the second seed, a restarted client overwrites a range that was last written 3.3 s earlier, and gets `ESTALE` after 1.1 s. No data is lost.

**Cause.** Unknown. The checker had excused any refusal after one reboot and two starts of servers, which both seeds have. It now excuses fewer cases, so the bug may be older than that change. That was not tested, because other commits have other schedules.

**Test.** `Swarm.KnownFailureSeed91002206`.
