# Replacing a file's copies by a shadow

[The internals](../docs/internals/parity.md#files) describe the result, and [the cells](parity-cells.md) have their own entry.

## Problem

Parity frees both copies of a file, and the file must stay an ordinary one: writers that were open before the encoding, delayed packets, truncates and appends keep every promise.
Parity alone also does not survive two failures. If both members of a group are lost, nothing proves that no write followed the encoding.

## How a group releases its copies

The design, which a Spin model had checked without write ages, used a *base tombstone*: it truncates the file to 0 in one group, keeps the size, and names the shadow. An earlier implementation of it worked, but
overwrites beside an encoding got needless `ESTALE`. The cause is in the design. One tombstone replaces the versions of all extents, so it must count as young as the youngest record that it hides, for every range of the file.

| | Base tombstone | A register, and extents without payload (chosen) |
|---|---|---|
| Conflicts and equal bytes | Against one version for the whole group | Exact, as before |
| Code that takes a tombstone for no data | Late pieces, transaction outcomes, sizes, sliced reads, holes and usage all need a case | None |
| Stored formats | A new kind in the log, the pages and the backfill | A free register, and an index entry that was invalid before |
| Index of an encoded file | One entry in each group | As large as before, without the chunks' addresses |
| Freeing the payload | At the commit | A pass over the file's pages on each member; again after a restart or a backfill |
| After `accept-data-loss` | Rewriting one record would restore the group | The group's extents are gone, so the file stays read-only |

The two were compared by reasoning; only the second was built this time. `WriteAcrossEncodingTest` has the case that failed: a held write, a younger one beside it, and an encoding. The checker is unchanged.

## Other decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| The shadow's size, which a group does not know | The last stripe is padded, so no cell's position depends on it | It does not fit into the register beside the generation, and a second record costs each read a lookup. |
| Files that are open for writing | They are encoded. Their next write renews the capability. | Refusing them needs the leases' modes, and a writer with an expired lease needs the renewal anyway. |
| Who clears the clean flag | The open for writing | The first write, through the renewal: `O_RDWR` readers would keep the flag, but each rank's first write to a file that was ever encoded would need a manager. |
| An open for writing while a group is down | It waits, or fails if the group is lost | Clearing the flag would turn a readable file into a damaged one. |
| Where the flag is | A key of its own | In the inode record, each step would raise the revision, and a resent rename would get `ESTALE`. |
| Deleting a shadow that some groups have not taken | Each of them first rewrites a register, which is above the fence | Storing the fences takes 12 bytes for each group. Tokens in memory end with each handover. |
| Reading without a group | The whole call moves to the shadow, after one lookup | For each piece: the size and tombstone of a synthetic reply would have to agree with the other groups' replies. |
| A new leader | Starts again | Continuing needs the fences. An encoding takes minutes, and a change of the leader is rare. |
| Pacing | The leader pauses each request for 40 times its duration while the cluster is busy | Waiting for an idle cluster starves under a steady load. |

`encode_idle_time` is off by default, because the feature is new and deletes copies.

## What went wrong

- **Reads outlasted their timeout** in 25 of the first 100 seeds, by up to 2 s. After a timeout, the client still asked a manager whether the file was clean. The lookup now runs beside the call, within its deadline.
- **`ldfs manager recover` lost files that had survived two disks.** The design clears all clean flags in a recovery. For a file with a lost group the flag is the only way to its intact cells, and every other file silently fell back to the tolerance of its groups.
  The independent check found it on real processes. A writer's open now always reaches the journal before its reply, and the flags are cleared only if frames are missing from both the journal and its mirror.
- **A position could move between the sync of its cells and the release.** The leader moves only the cells of listed shadows, and the list has a shadow only once it is complete. This was found by reading. Positions now stay during an encoding, and the cells are checked again before the release.
  That check fails in about 0.4% of the simulator's encodings.
- **A backup could name an old shadow for a newer extent**, if a repair fetched that extent, already encoded, from the primary during the read. Comparing the register before and after the read misses this, so the read compares each extent's version. Also found by reading.

## Open

`ldfs_simulate --parity --seed 5044` fails the usage check (100 bytes of usage, 4,146 allocated). A clean file that is read without a group reports its size as its allocated bytes, which is too much for a sparse file.
It was fixed later, as [N670](bugs/N670-allocated-bytes-without-a-group.md).

## Costs

A cluster that never encodes pays one more lookup in the index for each write, read and size query, one in the namespace for each open for writing and each deletion, and a timer for each read call.
In a profile of list restores, all of that is under 0.3% of the samples of the client and of the servers.

## Do the tests find a missing rule?

Each of 13 checks was removed in turn, and the 47 scenarios were run. Eleven removals failed at least one: the capability's generation in writes and in transactions, data or a prepare above the fence, the record that cancels a delayed release,
a shadow that is still needed, a writer since step 1, clearing the clean flag, the flush of that, clearing the flags after lost frames, and keeping them with a whole mirror. Two did not: the confirmation of the epoch after the encoder's read, and
the comparison of an encoded extent with the register. The swarm takes both branches, but no test shows a wrong byte without them; they rest on reasoning.
