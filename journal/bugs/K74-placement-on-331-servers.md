# K74: placement did not settle on 331 saturated servers (fixed only in the simulator)

- **Found by:** a benchmark run on separate machines.
- **Symptom:** 442 evictions, 21,865 epoch changes and a new leader every 3 to 4 s. The checkpoint was incomplete after 143 s.
- **Cause and fix:** [control-on-noisy-hosts.md](../control-on-noisy-hosts.md) reproduces the collapse in the simulator, and lists its causes and their fixes. The cause of the leader changes is only inferred.
- **Evidence:** Four seeds of `ldfs_simulate saturation` with 12 servers evict no server during the checkpoint ([K75](K75-epoch-changes-under-load.md)). That does not verify 331 servers, and the run was not repeated, because it needs that many machines.
- **Test:** `Swarm.SmallSaturationRun*`, which pass. No test on one machine is known to fail.
