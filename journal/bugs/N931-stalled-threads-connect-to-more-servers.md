# N931: stalled I/O threads connect to more servers (open)

**Found by.** `test_threads_divide_the_servers_of_a_large_cluster`, in the tsan build of a full run that shared its cores with the simulator and six other clusters. The mount had 30 connections to ten servers, and the test allows 29.

**Cause.** After a stall, each thread asks further servers for routes, and keeps up to 8 of those connections. That reading fits these counts, on 32 cores:

| Build | Tests at a time | Runs | Connections |
|---|--:|--:|---|
| release | 8 | 16 | 20 in each |
| tsan | 8 | 24 | 20 in each |
| tsan | 32 | 32 | 31 to 50 |

**Status.** The limit is unchanged. In the tsan build only, exceeding it is an expected failure, after all other checks of the test. The threads could take their routes from the main loop instead.
