# N195: without a spare failure domain, one broken link blocked reads for ever

**Found by.** An independent test of the core under network faults.

**Symptom.** With as many hosts as copies and one broken link between two of them, all ranks of a restore timed out. Health stayed `ok`.

**Cause.** Every member confirms each read. All servers were up, so the planner always found the members of a writable epoch, and never chose a read-only one.

**Fix.** Once reads have waited on a link for 12 failure timeouts, after which any spare would have been tried, the primary alone gets a read-only epoch. The probe of new members
keeps the group read-only until the link works.

**Failed attempts.** With the usual two read-only members, the third passed its probe, and the group changed its epoch 13 times a second. With several disks in a host,
link exclusions swapped the two ends as primary, which restarted the stall time; that swap is no longer made. Counting the stall of writes too
sealed groups whose disks were only slow.

**Rejected.** The timeout of 1 s that read-only epochs have. A long queue stalls a writable link for longer.

**Cost.** The first reads across the link wait for 12 s. If the primary also fails, its read-only groups wait for it. A heartbeat has one more field for each peer.

**Tests.** `MissingSpareTest.*`.
