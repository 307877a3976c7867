# N563: a checkpoint can time out beside a server with a very slow link (open)

**Found by.** An independent test of release 0.5.0. Twelve ranks write 338 MB with a timeout of 60 s, while the input of one of four servers is limited to 10 Mbit/s. A run does that once for each server.

**Symptom.** A write timed out in 1 of 11 runs, on a loaded machine. In 81 later runs no write failed. Most checkpoints took about 4 s, but three took 25, 38 and 55 s, while simulator runs shared the 5 cores.
With 16 clusters on those cores nearly every run failed, and so did a checkpoint without a fault. Those runs are not counted.

**Likely cause.** The log of the slowest checkpoint shows this sequence. It has not been confirmed by a fix.

1. The three healthy servers have a backlog, because their writes wait for the limited one. The balancer relieves them, and plans roles for the limited server, whose member probes fail.
2. All clients wait, so the capacities of two healthy servers are estimated at 0.0 to 1.0 MiB/s, although they report no backlog.
3. The limited server is evicted only after 52 s. By reading, its work is then too close to that of its peers.

The probe that ends an eviction also passes such a server: a burst of 144 KiB takes 118 ms at 10 Mbit/s, and the probe allows 150 ms more than for a healthy one. Two of its returns came 3.5 and 6.7 s after an eviction for silence.

**Test.** None in this repository. The slow runs could not be repeated at will, and no simulated scenario has shown a timeout.
With four servers, 16 ranks, and one input at 1/15, 1/60 or 1/200 of the others' rate, that server was evicted, and each checkpoint took 7 to 9 s on 4 seeds each. Those runs had no shortage of CPU. [N940](N940-slow-link-fails-a-checkpoint-that-fits.md) has a similar trigger, but needs a nearly full cluster.
