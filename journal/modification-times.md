# The servers report writes, and the managers order them

**Problem.** Only `close` and `fsync` set the modification time. A changed file kept its old time while it was open, and for ever if its mount died, so `rsync -a` kept a stale archive. The update of a close also needed a background retry, a mount that stayed for an hour after its unmount, a wait at `exit`, and a server that forwarded it, and was still lost if that server restarted ([N42](bugs/N42-modification-time.md)).

| Option | Why not |
|---|---|
| Set the time at each open for writing | It changes files that are never written, and misses the writes after a copy of the open file. |
| Clients update the time periodically | A client can die between its write and the update. 8,192 nodes would each send one. |
| Managers set the time when a lease expires | Leases are in memory, and do not say whether the file was written. |
| A time in each record, which `stat` reads with the size | It has no gap and needs no manager, but changes the log, the index and the entry format: the entry must say which records a `utimensat` has superseded. The servers' wall clocks would decide that order. |
| Servers report, managers merge | Chosen. |

**The order is the difficult part.** `cp -p` sets the time about a millisecond after its last write, and the report comes a second later. A margin for clock skew protects that time, but hides a write that directly follows a `utimensat`. No margin does the opposite. So two exact rules come first: a capability that has the file's present change time was issued after all changes, and a manager that has set the time itself compares on its monotonic clock. The margin of 1 s remains for a failover and for a restarted server.

**The update sets the manager's time, not the write's.** With the write's time, reports from 1,024 disks would arrive out of order and need a maximum that excludes a user's time in the future. With the manager's, each update is later than all writes that it covers, so most of the other reports change nothing. After an outage the time is late, which is the safe direction for a backup.

**Backups report too.** Otherwise the failure of a node that runs both a client and a primary loses the last 3 s. It doubles the reports, and not the updates. A backup does not know the writer, so its report skips a file with set-id bits: its update would change the change time, and the primary's report would then keep the bits.

**The file is not synced before the reply.** That would add a second sync to the first write after each pause, and a way for writes to fail on a full file system. The save starts beside the write instead. The remaining gap needs the client and every member to fail within one save interval.

**The close still updates the time.** Without that, a program that reads the time after its close would see it change a second later. It now carries the age of its last write, so that it keeps a time that another node has set since.

**Measured.** One run with 4 servers on a loaded host: 16,384 open files were written once within 2.2 s, and all their times changed, after 3.0 s in the median and 4.1 s at most. The scale run of the simulator used to require that a checkpoint sends the managers no request. It still does for all other requests, and bounds those of the reports by the number of shards and the time.

**Deleted.** `ModificationMarker`, `ModificationForwarder`, and the waits at unmount, `ldfs_disconnect`, `exit` and `chmod`.

**Tests.** `ModificationTimeTest`, and `test_write_of_a_killed_mount_updates_the_modification_time`.
