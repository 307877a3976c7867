# N305: a write gets `ENOSPC` after the faults have ended, on servers of 1 MiB (open)

**Found by.** Seed 52019933 of the swarm. It reproduces on commit 8a45084f.

**Sequence.** Two servers are added to a cluster of two. After the faults, the backfill to both is blocked for lack of space, and a write of 47 bytes to one of their groups gets `ENOSPC`.

**Cause.** Not examined. It resembles K37, in which added servers leave a cluster nearly full.

**Test.** None. Later changes of the messages have changed that seed's schedule, and it passes now. A real server cannot be configured with less than 4 MiB.
