# N16, remainder: a piece that waited in the client replaced a younger write

**Found by.** An independent test of the fixes of the write path. 0.3.0 behaves the same.

**Symptom.** A client that had just created the file, or whose connections had been idle for 60 s, started a write and was paused
before the reply to its handshake or fence query. 1.5 s later another client wrote the same bytes, with success. The first
resumed after 5 s more, and replaced them. So did a piece that had waited for a grant, for its group, or for room in its call's window.

**Cause.** A piece counted its delay from its first transmission, and took the newest fence then. [N121](N121-second-piece-of-a-paused-record.md) had excepted two cases.

**Fix.** Each piece counts from the start of its call or C API list, and has the fence of that time (`CallStart`). The exceptions are deleted.
Three things had depended on the old rule:

1. A long overwrite with old fences would send each payload twice. A bulk piece now asks for the fences as of 0.5 s after its call's start.
2. Ranks that write the same bytes in long calls would give each other `ESTALE`. Bulk pieces still count from their first transmission, up to that same time.
3. An overwrite that starts while all members are down must succeed, although the ages may be lost. That exemption had covered any record that the primary had not
   received itself, so one restart would have hidden a younger write. It now covers only records whose time no member has measured (`AgeBound::is_measured`),
   and only calls that started without a connection.

**Failed attempts.** An independent test of the first version found two gaps. Each part of a list that overlaps itself had its own start; now they share one, and a piece
names the list's own pieces ([N179](N179-list-with-a-repeated-range.md)). And a younger write of the same client passed for an earlier one, because a list takes its request numbers gradually.

**What remains.**

- A write that starts within 1 s of a call can be replaced by it. Some window must remain: no client can see a pause just before its call.
- A client without a connection is paused or cut off, another writes, and then all members reboot, or are killed within 1 s of that write. The first client
  gets the same replies as in case 3. Only wall clocks could tell the two apart.
- The parts of an [unidentified long call](N16-long-calls-through-a-mount.md) start when the mount gets them. The truncate of `O_TRUNC` starts after the lookup, so
  a delayed open erases younger writes (`KnownFailureDelayedOpen*`). Counting from the start of `ldfs_open` was tried and undone: after a pause of 0.8 s, up to 14 of 16 ranks
  got `ESTALE` because a faster one had set the size. [N276](N276-truncates-of-many-ranks.md) removes that trigger, but an open would still fail
  whenever the managers are slow and another rank has written its first line to a shared log. On a mount, the lookup and the truncate are separate requests.

**Cost.** An overtaken call gets `ESTALE` after these waits too. A bulk call's first reply from each shard has one more list of fences.

**Test.** `DelayedPieceTest.*ReplacesNoYoungerWrite`, `RestartHidesNoYoungerWriteFromAFirstTransmission` and `Long*`. In all simulator runs, the history check
now also covers a first attempt that succeeds over 1 s after its call's start.
