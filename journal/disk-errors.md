# Errors of a disk

Release 0.2.0 repaired only after `EIO`, but `O_DIRECT` passes on the block layer's own code: `ENODATA` for a bad sector,
`EILSEQ` for a failed protection check, and 16 others. Such a read failed the client's call, and in the log's tail it kept the
server down. One `EAGAIN` from a write ended a server, while a directory sync that failed with `ENOSPC` was repeated. Nothing
touched an idle disk until the scrub came.

## One place for all files

The store and the three recovery files each had their own rules. `CheckedDisk` now wraps the data directory for all of them.

| Option for a failed read | Result |
|---|---|
| Add `ENODATA` and `EILSEQ` to the list | The next code breaks it again; file systems add `EUCLEAN` and `EBADMSG`. |
| Any errno is damage | Loses data. Two copies of an index page that fail during a short `ENOLINK` outage clear the group's coverage, and the next snapshot makes that permanent. One outage of shared storage can do so on both members. Release 0.2.0 had this flaw for `EIO`. |
| Any errno fails the disk | One bad sector costs a backfill of the whole disk, and one on each of two disks stops a group. |
| Any errno is damage while the device answers (chosen) | A probe precedes each of four passes over the failed blocks. If five probes fail in a row, the disk fails with its contents unchanged. |

The probe opens a copy of the snapshot by name and reads its first block. Any of the four copies will do, so a bad sector does
not fail it. A store that can read none of them still refuses to start rather than format the disk.

A synced write that fails with `EAGAIN`, `EINTR`, `ENOSPC` or `ENOMEM` is repeated whole, which relies on no earlier attempt.
A failed `fsync` or `fdatasync` fails the disk whatever its errno.

## Idle disks

The same probe runs every 5 s. A write probe would also find a disk that has become read-only, but that disk still serves its
copy, and its first write fails over like any other.

A hung disk returns no error. Failing it would be final, and a stall of shared storage would then take all disks out of service
until an administrator came. So after 15 s without an answer the server only refuses heartbeats, and it returns by itself.

## What the new tests found

The probe shifts the simulator's random draws. One seed of the store's model test then showed that the snapshot files kept the
size of the largest snapshot forever. They now shrink once they are over four times too large.
