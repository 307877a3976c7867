# The loss of a rack among 1,024 disks

**Question.** The target allows 15 s for a failure. A rack of 16 servers has a member of a quarter of the 8,192 groups. Does the failover of that many grow faster than the work?

**Suspicion.** Every disk gets every changed map entry. In the simulator the managers sent 11 MB for a rack among 64 disks and 42 MB among 128, so that traffic is quadratic until the groups stop growing.

**Measured.** `bench/run.sh --directory /dev/shm rack`: 128 server processes with 8 disks each, three managers and 256 writers share 32 cores. The rack is paused just before a checkpoint of 2 GiB. Three alternating runs, on commit 3b6957e3:

| | 0.4.0 | New |
|---|--:|--:|
| Healthy checkpoint, s | 2.02 (1.92-3.31) | 1.86 (1.77-1.98) |
| With the rack lost, s | 4.05 (3.82-4.70) | 3.58 (3.55-3.89) |
| Its longest write, s | 2.58 (2.41-3.09) | 2.20 (2.10-2.30) |
| CPU time of the three managers until the restore's end, s | 8.1 | 7.8 |
| Cores of the three idle managers | 0.83 | 0.81 |

**Decision.** No change. The failover takes 2.2 s although all servers share the cores, so sending a server's map once for its disks could gain at most a small part of the 15 s.

**A run that showed nothing.** On a machine with a load of 200, the same cluster changed its leader every 5 to 20 s and did not become healthy in 90 s. The idle machine had no change of leader.
