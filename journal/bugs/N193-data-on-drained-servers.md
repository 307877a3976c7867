# N193: a planned shutdown moved all data back onto drained servers

**Found by.** An independent test of the operator's tools.

**Symptom.** Two of five servers were drained. The cluster was stopped one server at a time, and started without those two. Every file was lost.

**Cause.** A draining server was the spare of last resort. As the active servers stopped, each group moved to the drained ones, and then dropped its holders.

**Fix.** `can_join_epoch()` admits a draining server only to a group of which it still has a copy. So its groups can only become fewer, and a drain that has returned stays complete.

**Rejected.** Keeping the holders while all members are draining. New writes would still be only on the drained disks.

**Cost.** If a failure leaves fewer than `replicas` domains with an active server, writes wait, although a drained server runs. `ldfs server resume` ends that, and status says so.

**Why the cost stays.** 0.3.0 kept writing in that case. But the return of `drain` tells the operator that the disk may be discarded, and nothing can withdraw that statement:
the cluster does not learn when a disk is pulled. A copy placed there afterwards is no copy, so a write would be confirmed with fewer than `replicas`. Admitting one drained member beside an active one
has the same fault, and only needs one more lost disk. So the operator must withdraw the drain.

**Tests.** `RetiredServerTest.ShutdownMovesNoDataOntoDrainedServers`, `RetiredServerTest.StatusNames*`.
