# N195: without a spare failure domain, one broken link blocked reads for ever

**Found by.** An independent test of the core under network faults.

**Symptom.** With as many hosts as copies and one broken link between two of them, all ranks of a restore timed out. Health stayed `ok`.

**Cause.** Every member confirms each read. All servers were up, so the planner always found the members of a writable epoch, and never chose a read-only one.

**Fix.** Once reads have waited on a link for 12 failure timeouts, after which any spare would have been tried, the group gets a read-only epoch without that backup. The probe of new members
keeps the group read-only until the link works. Status names its servers.

**Failed attempts.** With both ends of the link as read-only members, the third passed its probe, and the group changed its epoch 13 times a second. With several disks in a host,
link exclusions swapped the two ends as primary, which restarted the stall time; that swap is no longer made. Counting the stall of writes too
sealed groups whose disks were only slow. The first version kept only the primary, so with three copies its failure stopped reads, and status
named no problem. An independent test found both.

**Rejected.** The timeout of 1 s that read-only epochs have. A long queue stalls a writable link for longer.

**Cost.** The first reads across the link wait for 12 s. A heartbeat has one more field for each peer.

**Regression, fixed.** With two copies, the read-only epoch has one member. If that failed too, no other server could seal the epoch, so its groups waited; 0.3.0 served them.
A read-only successor now needs no seal: its member is provably current, and no write happens in either epoch. The entry keeps the unsealed primary, which the next writable epoch must seal.
So while that server is down and not removed, writes wait even with a new spare; in 0.3.0 they did not. That is inherent, since it may be cut off and still serve reads.
The recovery journals lack the list, so `manager recover` assumes all members after a second read-only epoch. A first version kept the list in writable epochs,
and groups then stayed read-only for a server that had left them; the test with two disks found that.

**Not a bug.** An independent test saw "writes and health" return 34 s after the link's repair, if a server had restarted during the cut. Timed separately on the real programs, all writes and health `ok`
return in 0.8 s. The other 33 s pass until the server that failed its probes gets its primary roles back.

**Tests.** `MissingSpareTest.*`, `SecondCopyTest.*`.
