# N881: a truncate got `ESTALE` because of its own client's returned write

**Found by.** An independent check of recorded histories: five truncates, after a restart of all nodes on slow links.

**Symptom.** A client writes, and then truncates. All servers reboot and the leader changes during the truncate, which gets `ESTALE`. With 12 servers and 30 ms on their links, 4 of 6 simulated calls failed.
The other 63 combinations of link delays, kills, reboots, manager restarts and cluster sizes that were tried had no failure. It needs a primary whose earlier clock the client has never read; slow links are not necessary.

**Cause.** A write is exempt from the comparison of clocks for all records up to its fence, which covers its client's returned writes. A truncate had no fences, so it needed a clock even for those.

**Fix.** A truncate notes the client's fences when it starts. Each group reports the version of the newest data that would be cut. If the clocks refuse the call, it repeats its request with the fences, and the coordinator leaves out the groups whose data is not above them.

**Rejected.** Sending the fences with every request takes 20 bytes for each group of a large file, from each rank.

**Cost.** A refused truncate takes one more transaction, and holds its file for another 50 ms.

**Tests.** `UnlinkedRebootTest`.
