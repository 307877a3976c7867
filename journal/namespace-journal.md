# The namespace journal

This is the design to build. Only its models exist: `tests/models/namespace_journal.pml` and `namespace_deletion.pml`.

## Problem

Names are in etcd, with a second copy on the servers. A lookup is a Raft commit of 2 ms, a create takes 12 ms, and 10 million files need 17 GiB and 500 s to restart.
A prototype appended the changes to a file in one group, and cached them in RocksDB: 1.07 ms for a create, 0.24 ms for a lookup, and 2.6 s for a restart.
But two lost disks destroyed its namespace, and `ls` hung on a full or degraded cluster. Release 0.4.0 survives all three.

## Decision

**The journal orders the frames. A majority of the managers syncs each frame before any answer shows it, and the same majority confirms lookups.**

| | Two copies | Reserved group of `replicas` + 1 | Also on a majority of managers |
|---|---|---|---|
| Any two lost disks | Fails (`TWO_COPIES`) | Passes with three members (`RESERVED_GROUP`) | Passes (`ALL_RULES`) |
| The same with one of three servers down | Fails | Fails (`RESERVED_GROUP_DEGRADED`), or else creates wait | Passes; the model's group has only two members |
| Lookups while the group is down, lost or has an undecided tail | Wait | Wait | Work (`REACH_LOOKUP_WITHOUT_GROUP`) |
| Changes after the group's loss | By an administrator | By an administrator | Continue in another group (`REACH_CHANGE_AFTER_LOSS`) |
| Snapshots | Depend on many groups | Need more reserved groups | Each cache is one |
| New code | | A replica count for each group, in the planner, the epoch rules and the commit rule | Votes, and the change of generation |
| Latency of a change | One append | The slowest of three disks | One append, then a round trip and two parallel syncs |
| States | | 464 | 887,777 |

The reserved group is the simpler protocol, but it loses to 0.4.0 in the second and third rows. The vote adds an estimated 0.3 ms to a change, from the prototype's
round trip and 0.16 ms for a sync. That is unmeasured, and makes a median of 1 ms unlikely on the prototype's machine.

Committing removals on the managers alone, so that they work with too few servers, is rejected: it gives a second order of frames (`VOTE_BEFORE_APPEND`).

## Rules

A *namespace frame* holds whole transactions. A *position* is a generation, a frame number and that frame's checksum. A *round* is one vote of a majority of the
managers that are not removed. Each variant drops the rule, and violates an assertion.

| | Rule | Variants |
|--:|---|---|
| 1 | An append is conditional on the offset. Each leader has one in flight. | `UNCONDITIONAL_APPEND` |
| 2 | Every answer waits for a round that started after its execution, also an error and a resend. Requests share rounds. | `NO_LOOKUP_ROUND`, `NO_CHANGE_ROUND` |
| 3 | A round carries only frames whose append has succeeded. | `VOTE_BEFORE_APPEND` |
| 4 | A manager votes once its cache has synced the round's frames. It refuses if it has a later frame, and the leader then replays. The leader checks its own vote last. | `NO_END_CHECK` |
| 5 | After a failed append, the leader discards what it executed, answers `EAGAIN` and replays. Results are stored in the frame of their change. | `KEEP_UNCOMMITTED`, `NO_STORED_RESULTS` |
| 6 | After each start, a manager votes only once it has read the map, and then that generation's journal to its end. Peers may supply a prefix, but not the end. | `VOTE_WITH_OLD_CACHE`, `REJOIN_FROM_MANAGERS` |
| 7 | To leave a group, the leader first raises the generation in the map. It then fences a majority, which refuses older rounds, and commits the longest of their caches to the map as the new *base*. | `FENCE_BEFORE_MAP`, `FENCE_ONE_MANAGER`, `NO_FENCE` |
| 8 | A cache that is ahead of the base is discarded, and copied again. | `NO_CACHE_RESET` |
| 9 | A capability for writing needs an acknowledged frame, which clears the clean flag and cancels a running encoding. | `OPEN_WITHOUT_FRAME` |

Leases stay in etcd, so a deletion is no longer one transaction with the term. `namespace_deletion.pml` has the rules that replace it:

| | Rule | Variants |
|--:|---|---|
| 10 | Each frame has its leader's term. A leader appends nothing after a frame of a later term. | `APPEND_AFTER_LATER_TERM` |
| 11 | A term accepts opens only after a round that started after it. It needs no frame for that (`REACH_OPEN_WITHOUT_FRAME`). | `OPEN_BEFORE_REPLAY` |
| 12 | A term without an acknowledged frame accepts no new open of an unlinked file. Reclaims are exempt. | `OPEN_WITHOUT_FRAME` |
| 13 | A deletion needs a confirmation of the term in etcd that started after the unlink was acknowledged, and the end of the grace period. The servers learn of it once its frame is acknowledged. | `NO_CONFIRMATION`, `CONFIRM_BEFORE_UNLINK`, `NO_GRACE_PERIOD` |

Terms must be ordered, so use the revision that wrote `leases/term`, not its random value. Rule 12 turns the registration into `deleted_inodes`, as if the deletion had won.
With rule 10, the separate term frame of the first draft is unnecessary: a new leader appends an empty frame in the background.

The models have two leaders, three managers, two frames, one change of generation and two lost disks. They treat a group as a linearizable log, and compare only the lengths
of histories, so no rule depends on a checksum. They omit five managers, changes of the set of managers, two concurrent changes of generation (the map's revision orders those),
snapshots, lease expiry and the migration. The simulator must cover these. `HistoryGuard` stays: after a wrong `manager remove`, each side has a majority.

## Components

All but `RocksCache` run in the simulator. They belong in `src/namespace/journal/`.

```cpp
struct NamespacePosition { uint64_t generation; uint64_t frame_number; uint32_t checksum; };
struct NamespaceFrame {
  NamespacePosition predecessor;
  Revision term;
  Revision revision;                  // Of all keys that it writes: the predecessor's plus 1.
  std::vector<StoredChange> changes;
  InodeId next_segment;               // 0 unless this is a segment's last frame.
};
// Part of the cluster map, so the servers store it and `manager recover` rebuilds it.
struct NamespaceRoot {
  uint64_t generation;
  std::optional<NamespacePosition> base;  // Empty while rule 7 is in progress.
  InodeId snapshot;
  NamespacePosition snapshot_position;
  std::vector<SegmentChain> chains;       // First inode and last frame, for each generation since the snapshot.
};

class NamespaceCache {  // RocksCache, and a std::map with crash injection for the simulator.
  Task<StatusOr<std::vector<KeyValue>>> read_keys(std::vector<KeyRange> ranges);
  Task<Status> apply_frames(std::span<const NamespaceFrame> frames);  // One synced batch, with the position.
  NamespacePosition get_position() const;
  std::unique_ptr<CacheCursor> open_cursor();  // A consistent view, for a snapshot or a peer.
  Task<Status> clear_contents();
};
class JournalFile {  // Over Client, with capabilities that the manager signs, as ExpiryMarker has.
  Task<Status> append_frame(const NamespaceFrame& frame);  // ESTALE if the offset is not the end.
  Task<StatusOr<std::vector<NamespaceFrame>>> read_frames(NamespacePosition after);
};
```

| Component | Job |
|---|---|
| `NamespaceVoter`, on each manager | Owns the cache, and applies rules 4, 6 and 8. Serves `VoteRequest{position, frames}`, `FenceRequest{generation}` and `ReadCacheRequest`; a refusal returns its position. It keeps recent frames for a lagging peer. |
| `NamespaceLog`, on the leader | Replaces `TransactionBatcher` behind the same `execute(operation)`. An operation sees the cache under the frames in flight. It runs again after a cache miss, but never for a conflict. The round of one frame overlaps the append of the next. |
| `GenerationChanger`, on the leader | Rule 7, when the group has been unwritable for 2 s while another is writable. It copies the frames since the snapshot into the new chain, or writes a snapshot; health is `degraded` until then. |
| `SnapshotWriter`, on the leader | Writes a striped file from a cursor when the journal exceeds the last snapshot's size, or a group of that snapshot is lost. It commits the root, and then deletes older files. |

Followers forward namespace requests to the leader. A mere redirect would stop a client whose link to the leader is broken, which 0.4.0 survives. `RequestExecutor` and `StoreView` keep their interfaces.

A *namespace segment* is a file of one 4 MiB stripe, so each append is atomic and its size query reaches one group. Segments and snapshots take inodes with bit 63 set.
The leader tries successive numbers until the home group is the one that it has chosen. `group_count = 1` would tie the journal to group 0.
Replay verifies each frame's checksum and predecessor. A cache that does not match the journal gives `EIO`.

**Space.** Servers admit these inodes into their reserve, ahead of bulk data and outside quotas. Each shard keeps preallocated space for two segments, for a full file system.
Creates get `ENOSPC` once a second snapshot would not fit in the reserve. Removals, renames and opens use the rest. A segment that gets `ENOSPC` causes a change of generation.

| Failure | Behaviour |
|---|---|
| No writable group | Lookups and opens for reading work. Changes wait, and that now includes removals. An `O_RDWR` open gets a capability for reading, and its first write repeats the open by inode. |
| All managers' disks are lost | `manager recover` rebuilds the map. The managers load the snapshot and the chains. |
| The group is lost, and a majority of the managers has restarted | After `accept-data-loss`, `manager recover` takes the longest cache of all managers as the base, and skips inode numbers. |
| A majority restarts while the group is unreadable | Rule 6 makes the namespace wait, whereas 0.4.0 serves with a server quorum. Step 6 closes this. |

## Keys and values

A key is one letter, big-endian numbers and raw names. A value is a protobuf message, written with protozero. An absent field has its default, and a field is first written at the
feature level that introduces it. So a new field or letter needs no migration. Field 1 of each value is the revision.

| Key | Value |
|---|---|
| `D` parent, name | Inode and file type |
| `I` inode | Mode, uid, gid, the three times and the time of the last update, stripe size, group count, link target, pending removal. Also link count (default 1), project id (0, inherited), whether it has extended attributes, encoding generation (0), clean shadow (none) and placement seed (the inode). |
| `P` inode, parent, name | Empty. One for each link; `GetPath` and lookups by inode use the first. |
| `T`, `H`, `L` inode | A directory's times, heights and removed logs, as today |
| `X` inode, name | An extended attribute, of up to 64 KiB |
| `E` inode, shadow | The state, generation, k and size of a shadow |
| `U` inode; `R` inode | A file with no link that may be open; a deletion that the leader has not yet folded into the map |
| `Q` kind, id | A user's or project's quota |
| `S` session | Stored results |
| `M` name | The next inode, skipped inodes, revoked credentials, the longest lease |

Attributes leave the entry, because a second link would otherwise need that migration. It costs a second read for the last component, and for each directory whose mode is checked.
`EntryVersion` becomes the larger revision of `D` and `I`. The truncate generation and the stripe bound stay on the servers. One writer needs no inode blocks.

## Migration

It runs on the leader, after the server quorum, at the feature level that permits it. Each step is repeatable.

1. Commit `namespace/migration` in etcd, with a placement version that 0.4.0 refuses. Every namespace transaction compares that key, so changes wait from then on. Lookups continue.
2. Convert the keys at that revision into a snapshot under a new inode. Each keeps its revision, and the first frame continues above the store's. Stored results are converted too, because clients may be resending.
3. Read the snapshot back, and compare its count and hash sum with etcd's.
4. Commit the root. This is the switch: a crash before it repeats step 2, and deletes the abandoned snapshot.
5. Wait until the root is on a set of servers that intersects every quorum, and until a majority has loaded the snapshot. Then serve, and remove etcd's keys and the servers' copies.

While the snapshot does not fit or no group is writable, a migration must not start, and `rm` must work. So the etcd path stays until step 5 of the order below has a test for that.
`manager recover` of a cluster that has not migrated needs the old decoder and rebuilder; keep them in `manager/recovery/legacy/`, and let them write a snapshot.

## What is deleted

`NamespaceCopier`, `CopyFlusher`, `FlushLevel` and its three messages, the servers' `NamespaceCopyStore` except for reading, the change log, `AllocationGuard`, the inode blocks,
the listing batcher, and `metadata_limit` for names. `TransactionBatcher` stays for leases. Server modes move into the map's entries.
They and revocations then wait for `RevisionRecorder`, as [locks](bugs/N162-locks-of-old-manager-data.md) already do.

## Order of steps

Each lands alone.

1. The keys and values above behind `StoreView`, still in etcd, with the converter. The namespace tests then cover the new executor.
2. `NamespaceCache` with both implementations, and one test suite for them.
3. System inodes on the servers: reserve, preallocation and priority. `JournalFile`, and snapshots.
4. `NamespaceVoter`, `NamespaceLog` and `GenerationChanger`, in the simulator, with the history checker and a planted bug for each of rules 1 to 8.
5. Rules 9 to 13, the migration, `manager recover` and the switch. Run the manager scenarios on full and degraded clusters, and then delete the old code.
6. Let a restarted manager read one member's copy of the last segment, with its undecided tail, once a server quorum has accepted the ballot. It must then start a generation
   before it votes. This is not modelled yet; add it to `namespace_journal.pml` first.
7. Several executor threads.

## What failed

- The first model let each leader keep a history apart from its manager's cache, take any two votes in any order, and have a delayed append in flight. It reached 17 million states
  in a minute without finishing. A leader that executes on its own cache and votes last gives 887,777 states in 2 s. So that order is part of rule 4.
- Catching up from a majority of the other managers looked sufficient. It is not: a manager can vote for a frame, lose its disk, and catch up from peers that have not yet synced that frame.
- The first draft confirmed lookups by a size query. It is correct (`RESERVED_GROUP`), but it ties `ls` to one group, and needs reads of an undecided tail on every lookup path.
