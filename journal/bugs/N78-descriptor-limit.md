# N78: the documented descriptor limit is too low

**Found by.** Independent tests of the cluster under network faults and load.

**Symptom.** 4 hosts with 8 disks and a hard limit of 1,024 failed the reads of 400 clients, for which the manual asked
880.

**Cause.** Neither the formula nor the budget had a term for disks. Each shard has its own connections to each peer disk,
for replication, confirmations and copying: 500 to 790 in that test. Clients were admitted up to 5/8 of the limit, and
the listener then refused other servers too.

**Fix.** The budget sets 512 descriptors aside for each further disk, a figure derived from 48 groups of three copies.
Clients past the rest get `EMFILE` with the reason. A server with several disks and less than 512 for each does not start,
and names the limit that it needs. The process already raised its soft limit.

**Failed or rejected.** Sharing connections by host, by calculation: the 384 replication connections of that test cannot
be shared, so it would still need over 1,024. Nor does it save anything once a disk's peers are all on different hosts.

**Cost.** A host with three or more disks no longer starts with a hard limit of 1,024. The systemd units set 1,048,576.

**Tests.** `tests/system/test_descriptor_limit.py`.
