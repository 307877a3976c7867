# N304: a write gets `ESTALE` after truncates that had timed out (open)

**Found by.** Seed 52016437 of the swarm, in the mode `full_cluster`, with one server. It reproduces on commit 8a45084f.

**Sequence.** Truncates of one file keep timing out on the full cluster. A client opens the file 76 ms after the last of them has returned, and its first write gets `ESTALE` 223 ms later. No other call wrote or cut that range meanwhile. The history has no wrong byte.

**Probable cause, not confirmed.** A truncate whose call had failed was applied in the write's group only after the write had started, and then counted as a call that may be younger.

**In 0.6.0.** A tombstone now has the start of its truncate ([N425](N405-truncates-dated-by-their-arrival.md)), and never counts as data ([N400](N400-tombstones-count-as-data.md)). That removes the probable cause.
The seed passes, but its schedule has changed with the messages, so this confirms nothing.
