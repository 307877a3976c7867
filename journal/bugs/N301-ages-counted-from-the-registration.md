# N301: a restarted server counted its records' ages from its registration

**Found by.** Seed 9219514 of the swarm: a needless `ESTALE` of a sole writer.

**Cause.** The only server that had three records lost power, and then waited 1.6 s for a manager. A call started meanwhile. The server bounded the records' ages when it began to serve, so they could have been younger than the call.

**Fix.** The bound is the time at which the process opened the store. `GroupRestartTest.RecordsAreOlderThanARestartThatWaitsForAManager` fails without it.
