# N931: stalled I/O threads connect to more servers (open)

**Found by.** `test_threads_divide_the_servers_of_a_large_cluster`, in the tsan build of a full run that shared its cores with the simulator and six other clusters. The mount had 30 connections to ten servers, and the test allows 29.

**Cause.** After a stall, each thread asks further servers for routes, and keeps up to 8 of those connections. That reading fits these counts, on 32 cores:

| Build | Tests at a time | Runs | Connections |
|---|--:|--:|---|
| release | 8 | 16 | 20 in each |
| tsan | 8 | 24 | 20 in each |
| tsan | 32 | 32 | 31 to 50 |

The release build has the same stalls: with 16 tests and 8 busy processes on 4 cores, 12 of 48 runs had 31 to 53 connections. Most of the further ones had sent under 1 KiB, and the others under 73 KiB.

**Status.** In every build, a total of 30 or more is an expected failure, after all other checks of the test. The threads could take their routes from the main loop instead. Two checks that do not depend on the load replace that limit:

- The same limit applies to the connections that have sent two records. Under that load there were 20 in each of 48 runs. A mount whose threads did not divide the servers had 34.
- `RouteSourceTest.IoThreadAsksFurtherServersOnlyDuringAStall` allows one source of routes without a stall, and 8 during one.
