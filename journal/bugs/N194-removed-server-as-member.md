# N194: a removed server took the second copy of new writes

**Found by.** An independent test of the operator's tools.

**Symptom.** A removed server was started again, and a write was acknowledged. After a power cut its partner returned first, on an older disk, and served the old bytes.

**Cause.** The planner excluded removed servers only as spares, not as former members. A removed server's disk counts as lost whenever it is down, so the partner
was trusted alone. By the same rule, nothing would have sealed a read-only epoch on a removed server that was cut off.

**Fix.** `can_join_epoch()` keeps a removed server out of every new epoch, writable or read-only. It is still sealed, and is a source for the tail and for backfill.

**Failed attempts.** None.

**Cost.** Without another free domain, writes wait for `ldfs server resume`. So do reads, if the removed server has the only current copy.

**Tests.** `RetiredServerTest.RemovedServer*`.
