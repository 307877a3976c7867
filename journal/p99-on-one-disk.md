# The doubled p99 on one disk

**Problem.** With 256 synchronous writers on 4 servers that share one virtio disk, the first version had a p99 of 26 ms in a run of 4 s, and release 0.4.0 had 57.
An earlier series had 15 ms in two runs and 58 in one. **The disk is the cause, so nothing was changed.**

I suspected a timer, since 58 is about 15 ms plus a delayed TCP acknowledgement or the backup's credit interval. On a loaded machine the slow writes
clustered at the start, which suggested the setup of connections or the threads' scaling. Both guesses were wrong. On an idle machine, I counted the writes
above the p99 in each twentieth of the completed writes, and sampled the device's latency in `/sys/block`.

| Run | MiB/s | p99, ms | The slowest 1% | The device's mean write latency |
|---|--:|--:|---|---|
| 4 s | 1,169 | 21 | Spread evenly | Not sampled |
| 4 s | 958; 1,074 | 64; 46 | All in the last tenth | Not sampled |
| 6 s | 744; 1,172; 787 | 69; 34; 68 | 81 to 100% in the last fifth | 1 ms for at least 3 s, and then 4 to 8 |

No run of 6 s had an epoch change. A plain program that writes 512 KiB with `RWF_DSYNC` from 8 threads shows the same step in all three runs: its longest write
takes 2 to 5 ms in each of the first 7 GiB, and up to 121 ms afterwards. The host's cache is the likely reason.

The first version wrote 5.7 GiB in 4 s, with both copies. Release 0.4.0 wrote 7.8. In the runs above the slow phase began after 7 to 13 GiB, so only
the faster version could reach it. That is an inference: I did not run those two versions again.
Compare latencies on this disk at equal bytes, not at equal time.
