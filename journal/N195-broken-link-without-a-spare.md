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

**Open.** With two copies, if the primary then fails too, its groups wait for it; 0.3.0 served them. No other server can seal its epoch. A second read-only
epoch beside it would be safe, but the map would have to keep the unsealed members for the next writable one. The fix stays, since the old bug needed only one fault.

**Tests.** `MissingSpareTest.*`, `ThirdCopyTest.*`, and `SecondCopyTest.KnownFailure*` for the rest.
