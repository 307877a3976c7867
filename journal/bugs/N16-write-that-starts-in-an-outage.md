# N16, N523: a write that starts in an outage

**Found by.** An independent test of a disconnected client (N16), and rare failures of `test_idle_client_overwrites_after_all_servers_restart` (N523).

**Symptom.** A write started while its client was cut off. Another client wrote the same bytes 2 s later, all servers were killed and restarted, and the older write then replaced the acknowledged one (N16).
A client that had not noticed the outage when its call started got `ESTALE` for a sole overwrite (N523).

**Cause.** A restart lost the times of the last records. The client then guessed from its own view: a call that seemed to have started in an outage replaced such records, and any other call did not.

**Fix.** [The log stores the times](../record-times.md). The exception and the file `write-ages` are deleted. Without a proof, the call is refused.

**Tests.** `RecordTimesTest.WriteOfADisconnectedClientReplacesNoYoungerWrite` and `OverwriteOfAnIdleClientSucceeds`, each with kills and reboots, `NewClientTest` and `StoredTimesTest`.
The checker no longer excuses a rollback after a restart of all members, and excuses a needless `ESTALE` only if one of them has rebooted. Without that excuse, 2 of 3,600 new seeds failed:
in 63001605 all servers and the manager lost power 0.2 s after the previous write, and in 63001755 both members lost power and their disks.

**What failed.** Narrower exceptions, which all still guessed.
