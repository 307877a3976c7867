# Recovery of the managers' data from the servers

## Problem

The namespace and the cluster map existed only in etcd. With the managers' disks gone, every file was lost although all of
its bytes were intact, and the servers refused a restored backup because its map was older than theirs.

## Decisions

The alternatives were rejected by reasoning, without being built.

| Question | Chosen | Rejected |
|---|---|---|
| Keeping the copy current | Each transaction writes its changes to one more key. The leader appends those keys to the copy and removes them. | A scan every 30 s costs time in proportion to the namespace. `min_mod_revision` filters after reading every key, and shows no removals. A watch would be a second interface to etcd, outside the checksums. |
| Where the copy is | Plain files on `replicas` + 1 servers | An ldfs file needs the map in order to be read, and free space in every group. On all 64 servers, a million files are 6 GB from one manager. |
| Files newer than the copy | The primary records the layout and owner from the capability. | Managers that wait for servers on each create add a sync to every create, and cannot create while servers are down. |
| Finding the servers | A shard that no manager polls connects to the managers' addresses, and serves the command over that connection. | The managers' configuration lists no servers. A restarted server has no id before it registers, so a request cannot address one of its disks. |
| Inodes that nobody knows | All are deleted. | A client that opened a new file before the loss would write to a file without a name, and get success. |
| The map | Each group gets a read-only epoch 1,024 above the newest known, which no process serves. The usual seal then finds its end. | With the next epoch number, an absent server could return with other records under the same versions. |

## Cases that the first design missed

- The record of a new file was written in the background. A primary that loses power right after its first reply would
  have left acknowledged data without a layout. The reply now waits for the record, which is written in parallel with the
  data, on all members.
- A file could get its first write after its server had reported, and then be deleted as unknown. A shard that has reported
  now delays such writes until a manager has sent the deleted inodes.
- Change log keys are removed in key order, not in revision order. After a change of leader, an old put could remain without
  its later removal and bring a name back. A copy ignores the changes from before its scan.
- A server acts on a map entry before its journal has it; waiting would add a sync to each failover. If all servers lose
  power in that moment, the command derives the missing epochs from the stores' coverage and pending records.
- A backup from the same leader's term had the servers' map revision, so it was accepted and reused inode numbers.
  Each update of the copy now raises the revision, and a starting manager asks the servers for inodes that etcd has not
  allocated. A server that is down at that moment is not asked.
- A server registered with the map revision of its store, which is durable only after up to a second. Once restarts became
  that fast, `test_sole_manager_on_an_old_disk_serves_nothing` failed: an old manager was accepted and changed epochs. The
  registration now uses the journal's revisions too.
- On a full file system, a deletion went ahead without its record once the journal's 32 KiB of preallocated space were used
  up. An independent check then killed all nodes and got 200 deleted files back as zeros. More preallocation only moves the
  limit, at 4 KiB a frame, and plain waiting would keep a deletion from freeing space. Such deletions now go to a
  preallocated file that is overwritten in place.
- A recent backup that started before the servers could allocate a number before any server was asked, and no server knows
  an open file that is still empty. Delaying creation until all servers have answered would let one dead server stop it.
  Each start now skips numbers, stores the skipped intervals, and asks each late server about them.

## Four faults of release 0.2.0

**A million files.** The command decoded each holder's whole copy in one step. A server closes a connection that is silent
for 2 s, so the next read failed, the server offered its data again, and the cycle repeated. A worker thread would have
taken the command out of the simulator. It now decodes page by page, and its last request waits for the servers to
reconnect, so the rebuild may block. The holders' files of one copy have the same bytes, so the second file is read only
from where the first ended. That also repairs a copy whose files are all damaged at different frames.

**A published name disappeared.** The copy was 15 s old, but deletions reached the servers at once. So the copy named a
file whose data was gone, and the file that had replaced it was in `/lost+found`.

| Option | Verdict |
|---|---|
| Update the copy every second | Narrows the window, and keeps the fault. |
| Send the replacing entry with the deletion | A second source of names, without the directories that it needs. |
| Delay deletions until the next periodic update | Correct, but space returns up to 15 s late. |
| Update the copy on demand, before the deletion record is committed | Chosen. The lease scenarios still see the deletion within 50 ms. |

The first draft held back the distribution of deletion records. A restarted server needs all of them before it serves, so a
slow copy would have delayed failovers. Directories and links have no data, so the command ignores their later deletion
instead. If no server can store a new copy because of `ENOSPC`, the deletion proceeds: nothing else frees space.

**Locks were lost.** The recovered store knew no lease. Accepting every lease during the grace period would return a lock
to a paused client after another had held it. Copying the lease keys fails too, because the copy is older than an expiry.
The expiry marker is on the servers, and changes before any lock of a silent client passes on. So the leader adopts a lease
whose client presents the marker's current value. A client loses its locks only if the marker changed, for another
client's expiry, after its last renewal.

**Nothing named the command.** A manager did not listen until etcd was ready, so `ldfs status` showed only "Connection
refused". It now answers meanwhile, with the launcher's reason.

## Ten million files

`bench/namespace/measure_manager.py DIRECTORY --files N --managers M`; 4 servers, names of 18 bytes in directories of 1,000, all
on tmpfs on one 32-core machine with a load average of 15 to 50 from other work. One run each.

| | 1 million files, 3 managers | 10 million files, 1 manager |
|---|---|---|
| `ldfs manager recover` | 48 s | 887 s: 58 s to read and rebuild, 342 s to write etcd, the rest to verify |
| Peak memory of its etcd process, with mapped pages | 1.8 GiB | 19.4 GiB |
| Start of all managers, until all answer | 96 and 100 s | 500 s |
| Restart of one of three | 41 s | |
| A manager's etcd: anonymous memory, and peak with mapped pages | 1.1 to 1.4 GiB, 1.9 GiB | 12.2 GiB, 17.1 GiB |
| The `ldfs manager` process | 35 MiB | 46 MiB |
| Metadata, and etcd's database | 294 MiB, 328 MiB | 2.9 GiB, 3.2 GiB |
| A new copy on the servers | | 1.2 GiB in about 80 s |

Of the 10,020,405 entries, release 0.2.0 created 7.6 million, about 6.7 million of them with data, before it stopped serving. The others
were appended to the servers' copy as empty files.
