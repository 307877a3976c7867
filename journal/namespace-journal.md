# The namespace journal

[Inside the managers](../docs/internals/managers.md#the-namespace-journal) has the rules as built. This entry has the designs that came before them.

## Problem

Names were in etcd, with a second copy on the servers. A lookup was a Raft commit of 2 ms, a create took 12 ms, and 10 million files needed 17 GiB and 500 s to restart.
A prototype appended the changes to a file in one group, and cached them in RocksDB: 1.07 ms for a create, 0.24 ms for a lookup, and 2.6 s for a restart.
But two lost disks destroyed its namespace, and `ls` hung on a full or degraded cluster. Release 0.4.0 survives all three.

## Where the frames are

| | Two copies | Reserved group of `replicas` + 1 | Also on a majority of managers |
|---|---|---|---|
| Any two lost disks | Fails | Passes with three members | Passes |
| The same with one of three servers down | Fails | Fails, or else creates wait | Passes |
| Lookups while the group is down, lost or has an undecided tail | Wait | Wait | Work |
| Changes after the group's loss | By an administrator | By an administrator | Continue in another group |
| New code | | A replica count for each group, in the planner, the epoch rules and the commit rule | Votes, and the change of generation |

The first version of `namespace_journal.pml` checked all three columns. The reserved group is the simpler protocol, but it loses to 0.4.0 in the second and third rows.

## Who orders the frames

The first design let the journal order them: any leader appended at the expected offset, and a majority then voted. Generations changed only to leave a group. It was modelled
(887,777 states, 13 rules), and not built. The second gives **each takeover a generation with one writer**, so etcd orders the leaders and the leader orders the frames.

| | The journal orders | One writer in each generation |
|---|---|---|
| Append | Conditional: a size query and then a write | A plain write |
| Latency of a change | Append, then vote | The slower of the two |
| A stalled group | Delays every open for writing, and so the checkpoint. Lookups need a second, committed view. | Delays only the answers that need the servers |
| New leader, failed append, lost group, restart | Four paths: replay, discard, change of generation, rejoin | One takeover |
| Followers | Read the root and the journal | Passive |
| A restarted follower | Needs a readable journal | Needs only the leader |
| A majority restarts while the group has no active epoch | Waits, unlike 0.4.0 | Reads the servers' stores directly |
| Full file systems | Need preallocated segments on every shard, or `rm` hangs | The managers commit alone, as in 0.4.0 |
| Deletion of an unlinked file | Terms in the frames, and four rules | One batch key in etcd |
| Cost | | A takeover makes two commits in etcd, and a restart of a majority needs every manager, as etcd's launcher already does |

Voting before the append had been rejected, because it gave a second order of frames. That holds only while two leaders may write one file.

The model has two leaders, three managers, three generations, and two restarts or lost disks: 3.0 million states with one change, and 9.8 million with two (`-DTWO_CHANGES`, 36 s).
Each of its 11 variants drops one rule and fails. It omits five managers, changes of the voters, snapshots and mirrors, and treats a journal file as one value.
`NamespaceFaultTest` covers those, except for the voters' changes, with random faults of one to five managers.

## Smaller decisions

| Question | Choice | Rejected |
|---|---|---|
| Removals while no group is writable | They wait | Acknowledging them from the managers. That is safe for the order, but a recovery would undo a removal that 0.4.0 keeps on the one running server. |
| Frames for a lagging voter, and for the servers after a restart | In the cache, under keys of their own | In memory. Each restart under load would then copy whole caches, and write a snapshot before the first change. |
| Deleted inodes | Stay in etcd; the journal only queues them | In the journal. Groups cannot start before the servers have that set, and the journal needs groups. |
| The root | One etcd key, which the servers record | A part of the map, which would change its messages and its stored form |
| A file's group | One group, by a search for inodes with that home group | Striping, with which the loss of any group breaks the journal; a special case in `locate_group`, which the whole data path would have to know |
| The choice of group | The last usable one | A random one, which made scripted tests of one group fail on some seeds |

## Results

One run of `bench/namespace/measure_namespace.py DIRECTORY --threads 2 --files 500000`, with 4 servers and 3 managers on loopback, on 32 cores with a load average of about 40 from other work.
It precedes the mirror, the row cache and the sorted frames, whose effects are unmeasured. The calls have no lease registration and no size query. The figures under Problem are from another machine.

| Measure | Result | Target |
|---|--:|--:|
| One create; one lookup (medians) | 1.75 ms; 0.15 ms | 1 ms; 0.3 ms |
| Creates; lookups; unlinks per second, with 400 calls at once | 12,800; 28,500; 7,400 | 100,000; 500,000 |
| Until a create succeeds: after a kill of the leader; after a restart of all managers | 1.55 s; 2.7 s | 3 s; 5 s, with 10 million files |
| Peak memory of the leader, without its etcd member | 172 MiB | |

The leader's one thread spent about 55 µs on a create and 25 µs on a lookup, so the targets for the rates need several executor threads, and RocksDB's writes off that thread. Neither is built.

## What failed

- The first model let each leader keep a history apart from its manager's cache, and take any two votes in any order. It reached 17 million states in a minute without finishing.
  A leader that executes on its own cache and votes last is small enough, and its cache never has a frame to discard.
- Catching up from a majority of the other managers looked sufficient. It is not: a manager can vote for a frame, lose its disk, and catch up from peers that have not yet synced that frame.
  Only the generation's one writer has every frame that a voter may have had.
- A new leader's file starts a little before the end of the previous one, and at first hid it. Until the new file had those frames again, a recovery would have lost acknowledged changes.
  A replay now falls back to the older file.
- A leader with empty caches loaded the snapshot, found the journal lost, and failed as it should. Its retry then saw a cache of the current generation, trusted it, and answered `ENOENT`.
  A cache is now marked as partial until its replay has ended.
- The loss of all managers and of the journal's two disks lost every name, where 0.4.0 had a third holder. A released scenario found it, on one seed. Hence the mirror.
- On a full server the journal's write waited behind a client's write, which waited for the deletion in that very frame, and got `ENOSPC`. Writes of system inodes now pass the queue.
- One small frame in the queue of a server that the balancer had relieved made it look stalled, and got it evicted. The journal now leaves such a group.
- The journal at first wrote every frame at once, and restored a mirror as soon as it could. In a shutdown of one server after the other, that put a record into a group that had just moved to the last
  two servers, so their loss took the group's file data too. Writes that no answer needs now wait, and avoid groups with holders.
- A snapshot that did not fit took the last space from the journal on each attempt. The leader now checks the space first.
- The leader's main thread spent 31% of a create in RocksDB's write and 15% in its reads, and 55% of a lookup in reads. A frame now has each key once, in order, and recent rows are cached.
