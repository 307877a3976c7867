# Review of the namespace journal

A model that wrote none of [the journal](namespace-journal.md) read its code, made the tests that it had changed as strict as before, and ran
[fault campaigns](promise-check.md) against it. Each fault below has a test in `namespace_journal_test.cpp` that fails without its fix.

## Faults

| Fault | Found by | Fix |
|---|---|---|
| One old disk lost acknowledged names. With empty caches, or in a recovery, a rolled-back member of the journal's group reported a complete copy, because nothing had fixed the end of its last epoch yet. If the other member answered late, the leader took that end. | The swarm's new check of names, in 1 of 1,200 seeds. The old check accepted the three files in `/lost+found`. | Only the process that was a member proves the end alone. A restarted one needs the answers of the other members. |
| Two ranks got different files for one path. The second open with `O_CREAT` found the first one's file, and returned before the journal had it. After a recovery, the first rank's resend created a new file. Release 0.4.0 has the same rule. | Reading | An open for writing waits for the flush of its file's creation. |
| An unlinked file reappeared in `/lost+found`. Its deletion record left the journal once etcd had the deletion, before any server did. | A campaign on real processes, in 1 of 14 recoveries | The record stays until the servers that answer have the deletion. |
| A recovery could lose 5 min of modification times, where 0.4.0 promises 15 s. | The review of the changed tests | Frames that change an inode record are written after 5 s, also to a group with holders. |
| `ldfs status` no longer reported a journal that had not been written for a minute. | The same | It does again. |

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Which opens wait for the journal | Those of a file that this leader has created and not flushed | All opens for writing: a stalled group would delay every checkpoint. |
| A server that a recovery omits | It is not waited for | Waiting until `ldfs server remove`. That was the first fix, and `RepeatedRecoveryAcceptsARemountedDisk` failed on one of four seeds. |
| The reappearing file | Keep its record longer | Treating every unknown inode below the journal's counter as deleted. A takeover skips inodes of frames that it may have lost, so that rule could delete data. |
| Times in a group with holders | Write them. It is no riskier than the client's write that caused them a few seconds earlier. | Moving the journal at each failover. Frames without inode records still wait, so an idle cluster's shutdown writes nothing new. |

The first fix of the second fault knew only the present leader's creations, and the swarm lost a name across a change of the leader in 1 of 3,400 seeds. A new leader now reads the entries
of the frames that may be unstored, and makes opens with `O_CREAT` wait for those. The last frame could never say that it was stored itself, so an empty frame now follows a flush. Without that,
a Fortran program could not open the last renamed checkpoint while no group is writable.

## Tests that were less strict

| Test | Now |
|---|---|
| The swarm's final space check allowed every server the size of the journal and its snapshot | A server gets only the bytes that it stores of them. No manager may keep a key of a file, and no server an extent of any other inode. 1,200 seeds found no leak. |
| The swarm accepted any lost name in a recovery | Each acknowledged create, rename and unlink must stand, unless the servers were full. A leader that flushed nothing failed 1 of 80 seeds, of which about 11 have a recovery. |
| `HealthyClusterHasReplicasOfTheNamespace` | Counts the copies after each replacement again. |
| A change during a snapshot on a slow link | A new test requires that the snapshot has started, and is unfinished when the rename returns. |
| A flipped bit in a revision of etcd | All groups must change, and the three members must have the same records at one revision. |
| `StatusNamesAServerThatLosesPackets` | Each of three evictions must name packet loss, silence or isolation, and one the loss. Requiring the loss of the first failed 1 of 40 seeds, where the server really was silent. |
| `LinksOfAServerStallInTurn` expects no eviction | The eviction is not restored: [its rule](health-rules.md) matched up to 10 of 16 healthy servers. A new test requires the exclusion of each of that server's links, and of no other. |
| `StalledDiskDoesNotBlockTheOtherDiskOfItsHost` first raises the stripe bound | Accepted. It runs with one copy and no manager, where the stalled disk's groups are unavailable, and the manual says that such a write needs the group of the first stripe. |
