# N296: an overwrite directly after a kill of all servers gets ESTALE

**Found by.** One failure of `test_idle_client_overwrites_after_all_servers_restart`. 40 repetitions passed. A simulator test with 18 combinations of delays then failed in 25 of 108 runs.

**Causes.** In 24 runs the reset of the connection was still in transit when the call started, so the call did not count as one that starts in an outage. It now does if the connection ends within 10 ms.
In one run the first primary after the outage handed its role over before it had ordered the write. The exception now also holds on another primary, if the records provably precede the first attempt after the outage.

**Test.** `RestartOverwriteTest`.
