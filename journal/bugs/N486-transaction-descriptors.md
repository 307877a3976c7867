# N486: Truncates exhaust the servers' descriptors

- **Found by:** an independent test of the documented limits
- **Symptom:** With 32 servers of 8 shards and the documented `RLIMIT_NOFILE`, six truncating clients caused timeouts and thousands of failovers.
- **Cause:** Every shard connected to every other server, which took 496 descriptors in each process.
- **Fix:** `ProcessLinks` has one connection to each other process, for all disks and shards. That takes 62.
- **Test:** `TransactionLoadTest.AllShardsOfAProcessShareOneConnectionToEachPeer`
- **Cost:** Requests and replies pass through the main loop. The count still grows with the number of server processes, which the deployment guide states.
