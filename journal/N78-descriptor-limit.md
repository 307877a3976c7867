# N78: the documented descriptor limit is too low

**Found by.** Independent tests of the cluster under network faults and load.

**Symptom.** 4 hosts with 8 disks and a limit of 1,024 gave `EMFILE` to 400 clients, for which the manual asked 880.

**Cause.** The formula had no term for connections between servers. Each shard has its own to each peer disk, for
replication, confirmations and copying.

**Fix.** The manual asks for 512 more for each disk, a figure derived from 48 groups of three copies. The servers use as
many descriptors as before, so the limit of 1,024 still fails.

**Failed or rejected.** Not tried: sharing connections by host. It saves nothing once a disk's peers are all on
different hosts, so no formula without a term for disks can hold.

**Cost.** A higher requirement. The systemd units already set 1,048,576.

**Tests.** None.
