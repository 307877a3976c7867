# N795: a change of the link count gave `EINTR` to untraceable writers

**Found by.** An independent test of the mount's fixes, before their release. The fix of [N744](N744-link-count-of-an-open-file.md) caused it.

**Symptom.** While a process linked and unlinked a file in a loop, some disjoint `pwrite` calls of untraceable callers without `ldfs run` failed with `EINTR`. No byte was lost.

**Cause.** The kernel took a reply with a new link count, whose size replaced the sentinel. A write at that size may be an append.

**Fix.** While a file has its sentinel, every reply with an entry carries the sentinel as its size, so the kernel may take the count. A `stat` needs the real size, so its reply is always discarded. A concurrent write makes the kernel discard the entry too, so the mount's own `SETATTR` follows each new count.

By reading, this also closes a worse case. The kernel always takes the reply to a `LINK`. If that had the count that the mount had last reported, the mount assumed that it was discarded, and would have taken an append at the real size for a positional write.

**Rejected.** Letting lookups wait for that `SETATTR` would make them wait for the file's writes.

**Cost.** None: that `SETATTR` was needed before, to restore the sentinel.

**Test.** `test_hard_links_fail_no_disjoint_write` failed 10 of 10 runs before the fix.
