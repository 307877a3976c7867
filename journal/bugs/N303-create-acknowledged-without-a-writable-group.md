# N303: a recovery lacked a file whose opens with O_CREAT had succeeded

**Found by.** Seed 14014247 of the swarm on commit f864d972, the only failure among 20,000.

**Sequence.** Three clients start to create one file. The only manager loses power, and restarts while all groups are read-only. The three opens succeed 150 to 370 ms after it serves. All managers' data is then lost, and the recovery has no such name.

**Cause.** A new leader listed the inodes in the frames that the servers might lack. The cache had dropped those frames, because they exceeded its limit, which is 256 MiB by default and far lower in the swarm. The list was then empty, so the opens did not wait for the journal.

**The same rule had three more gaps,** found by reading:

- A leader that finds its frames dropped records no stored offset. Its successor then listed nothing either.
- After a change of the leader, only opens with `O_CREAT` waited. A mount sends an open of an existing name without that flag, so its acknowledged writes could end up in `/lost+found`.
- If the generation stalled or ended between an open's round and the check, the inode counted as stored.

**Fix.** Inodes are allocated in order, so one number says which creations the servers have. `StoredInodeLimit` keeps it, and writes it to the key `Mstored` with the next frame. Every open for writing or with `O_CREAT` of an inode at or above it waits for a flush, under any leader. This replaces the scan of the frames and the service's own set.

**Rejected.** Counting every inode as unstored when the frames are unknown. It passes the seed, but a Fortran restore opens its checkpoint for writing, and would then wait for a writable group.

**Test.** `UnstoredCreateTest`: with and without `O_CREAT`, and with dropped frames, each across two changes of the leader.
