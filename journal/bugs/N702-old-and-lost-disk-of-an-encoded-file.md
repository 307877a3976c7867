# N702: an encoded file read zeros or older bytes after one old and one lost disk

**Found by.** An independent test of the core. One server returned with a snapshot of its disk, and another was empty or removed. `ldfs get` succeeded, and 8 or 9 of 128 stripes were wrong, although every stripe had four good cells.

**Cause.** The snapshot was from the group's current epoch. With the other disk lost, the epoch change took the old disk's last record for the end of the epoch. So the group served as complete, without the file's extents and
shadow register. That is allowed for files of two copies, but an encoded file promises more, and nothing outside the two disks said that the group must have the register.

**Fix.** Before a file is marked clean, the leader stores a committed version of each group, at or above the register, in one key of the placement. No epoch ends below it. An old disk then is incomplete, as one from an earlier
epoch always was. The group serves no request, so clients read the shadow, also through descriptors from before the encoding. No writer is admitted, and the clean file is not encoded again. Two old disks are detected too.

The test found a second path. With the other server merely down, the restarted server called its old disk complete. An open for writing then succeeded, and cleared the clean flag of a file whose group could never serve again.
Now only a member with the epoch's boot id counts.

| Option | Verdict |
|---|---|
| End every group's epoch after the release | Rejected: a seal and a new map entry in up to 8,192 groups for each file. |
| The version in each group's map entry | Rejected: each encoding would send the whole map to all servers and clients, and its commits would conflict with epoch changes. Only the leader needs the value. |
| The clean generation in the capability | Rejected: it does not cover descriptors that are older than the encoding. |
| Comparing only before the epoch change commits | Rejected: an encoding can store its versions in between. The store compares in the order of its commits. |

**Cost.** Each encoding makes one more request to each group, one commit in etcd, and one more update of the servers' `recovery.managers`. That record grows by 12 bytes for each group. Its slots grow from 72 to 256 KiB;
72 KiB would already have been too small for the code tables of about 1,000 servers.

After these two faults, the group is now unavailable for files that are stored as copies, until `accept-data-loss` discards it. Before, they silently had older contents. That remains so if the old disk is from after the last encoding.

**Tests.** `OldAndLostDiskTest`, with a second disk that is empty, old, down or removed, and after a recovery of the managers; `PlacementStoreTest.EpochCannotEndBelowItsReleasedVersion`.
