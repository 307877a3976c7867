# N70: a broken link between hosts with several disks is never bypassed

**Found by.** Independent tests of the cluster under network faults and load.

**Symptom.** On 3 hosts with 2 or 4 disks, every checkpoint timed out.

**Cause.** Stalled links at over a quarter of the servers counted as an overload, without a time limit, and each disk is
a server.

**Fix.** Stalls that all end at one host are no overload. Neither an overload nor an earlier delay excuses a stall of 10
s. Spares are preferred outside the unreachable failure domain. If a stall outlasts its exclusion, the other end leaves.

**Failed or rejected.** Counting failure domains would disable the overload rule on two racks. Excluding all disks of
both hosts would mistake one hung disk for a link.

**Cost.** An overload that stops links for 10 s moves groups.

**Tests.** `LastingFaultTest.*BrokenServerLink`; `StallDetectorTest.*OnlyTenSeconds` and
`OtherEndLeavesIfAStallOutlastsItsExclusion`.
