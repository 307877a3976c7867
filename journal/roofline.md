# The roofline and the modelled device

**Problem.** The traffic model was our bound, and checkpoints reached three quarters of it. But it copies, and it ran on tmpfs, whose own
copies cost more than the rest of an ideal server. So it hid most of the gap. `bench/roofline` has only the copies and checksums that the design
needs. The traffic model stays for several hosts, where it shows what the network allows.

To run ldfs on a device without CPU cost, the server must take its path for real disks.

| Option | Verdict |
|---|---|
| Switches in `posix_disk.cpp`, as in the prototype | Rejected: code that discards data would be in the product's sources. |
| Another `Disk` | Rejected: it would skip the staging copy and the ring, which are under test. |
| The linker's `--wrap` of five calls, in one preset | Chosen. The product has no line for it, and such a build refuses to install. |

A restore needs the bytes. The prototype returned mapped pages, through a hook in the buffer pool. Now the kernel's io_uring workers copy them
from tmpfs, and the suite leaves those threads out of the CPU time. The ring's wakeups of those workers are still counted, and the copies take
the servers' cores. So the model overstates a restore's cost somewhat, and its restore rates mean little.

An idle virtual machine with AMD EPYC cores; server CPU time in s/GiB, the median and range of four runs.

| Workload | ldfs | Roofline | Ratio; target |
|---|--:|--:|--:|
| Checkpoint in lists | 2.87 (2.80-2.96) | 1.03 (0.83-1.14) | 0.36; 0.65 |
| Single records | 3.10 (2.79-3.30) | 1.07 (1.02-1.21) | 0.35; 0.5 |
| 1 MiB writes | 2.37 (2.02-2.88) | 1.01 (0.91-1.36) | 0.42; 0.8 |
| Restore in lists | 1.47 (1.43-1.64) | 0.34 (0.33-0.35) | 0.23; 0.8 |

The roofline's checkpoint took 0.57 in one short run on another machine, so compare only within a series. The workloads with a mount and with 64
servers were run once, in a small size and under load, and have no figures yet.

The first install guard was the last install rule, and failed only after all files had been copied. It is now the first.
