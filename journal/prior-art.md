# What we took from Lustre, DAOS and OrangeFS

**Problem.** Thousands of writers put unaligned 47,008-byte records into one file. In the IO500
lists this is ior-hard. The median ratio of its throughput to aligned file-per-process writes is
0.05 for Lustre and 0.74 for DAOS, so the data structure and the locking matter far more than tuning.
We did not run these three systems for this entry; it rests on a survey of their sources and bug
trackers made before the first commit.

| System | Taken | Left, and why |
|---|---|---|
| Lustre | A resend keeps its request number, and a low-water mark prunes the server's table. The decision about a write is made when it is ordered, not when it arrives: in LU-10958 an original request stalled after its checks and reached the disk after a newer write. Nothing is sent from a caller's buffer after the call returns (LU-1573). | Extent locks, and the server's read-modify-write of partial pages. Neighbours in a page would serialize. |
| DAOS | Versioned extents at byte granularity in a log, so a write never reads. A replicated table of write ids, with an explicit error when an id is too old to be known. Size as a query for the highest extent. | A version that the server assigns on arrival with no further check: a delayed first delivery then replaces newer data. Deadlines on synchronized clocks: our promises must hold whatever any clock does. |
| OrangeFS | Exact byte ranges straight to the servers, with no client locks or cache. Truncate as one request per group; size as the maximum over them. | Retries without request ids, which a server cannot tell from new writes. Its direct I/O mode rewrites whole blocks, and left about 100,000 wrong bytes per run of this workload. |

**What none of them has** is a lock-free way to refuse the delayed packet of a failed or dead
writer. Ours is the fence: the newest log position that the client knew when its call started. A
piece that overlaps nothing newer is appended at once, which is every piece of a checkpoint. Any
other piece needs a second round trip with a ticket, which a dead caller cannot make.
